# A restarted hub's frames were taken for repeats

**Found by** the simulator's seed 703967 at `1b569120`, one of 8,000.

**How it showed.** A minute after the last fault, a search lacked a shard, and said so. The home had answered four times in a second, and no answer had arrived.

**Cause.** Each frame goes twice by the express, so a receiver remembers the last 64 serials of each peer. A peer that restarts counts from 1 again.
This one had reached 56 in its first life, so its first 56 frames were dropped, however much later they came. Under load that is over in moments, but a rare question's few resends all fail. It takes a cluster of 32 nodes with a hub.

**Wrong guesses.** We first suspected a leap of cluster time, and then the home's budget for searches.

**Fix.** A receiver forgets the serials of a peer from which it has taken nothing for a second. A repeat comes one round later, and one that slips through does no harm.
Random first serials would also work, but make every crate longer.

**Test.** `TestTheCratesOfARestartedPeerAreNoRepeats` failed without it, and the seed passes.

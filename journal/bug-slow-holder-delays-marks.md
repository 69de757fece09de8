# A slow holder delays marks without a bound

**Recorded** by the project (R24, with a part of R39). **The slow holder is still open, and no fix was tried.**

**How it shows.** In the simulator, both holders of 4,000 monitors went. One came back just in time, with a disk too old for 2,000 of them, and took 8 s over each answer.
The first mark came 177 s after all were due.

**Cause.** A new home waits for as long as a holder keeps answering, since giving up would lose states that still exist. Stopping that holder ends the wait, as the promises say.

**Test.** `TestASlowHolderDelaysNoMark` (verify/sim) is expected to fail. It has none of the 2,000 marks in time.

**What does not show.** A holder in reach that sends no state at all counts as gone, and the marks come in time. `TestHolderInReachThatSendsNoStateCountsAsGone` already checked that.

R39 says that a listing of one part gets 503 if any shard is down. It does not: `TestAListingOfOnePartNeedsNoOtherPartsShard`, a new and ordinary test, lists a part whole while a full listing is refused.
A listing asks only its own part's shards, and `160ee38` has the same line for that, so the record was stale. The test runs in the simulator, below HTTP. The other parts of R24 and R39 were not looked at here.

# A new voter was taken for an empty disk

**Found** by a tester of the copies, in a run with a flapping holder among three nodes. One node had lost its vote during a pause. About 0.2 s after it went on, another died, and came back with an empty disk.
All three ran and only one disk was lost, but no leader was elected, and every call got 503. `160ee38` does the same.

**Cause.** The leader had logged the first node's appointment, which could not commit. A restarted voter weighs each set of voters that the newest log names. The newcomer had no log under its new id,
so it counted as a second empty disk, and two of three could hide a commit.

**Fix.** An answer about a disk lists the processes that have run on it. A disk on which the appointed process has run is not empty. It may still be old, like any that has restarted.

**Wrong guesses.** We first thought that a group of two could not bear an empty disk. A script with the first node down throughout held, and so did one that let it go on just after the second had died.
The leader proposes the appointment only if it has heard the other voter within 0.2 s, so the window is that short. The stall then lasts for good.

**Cost.** Such an answer has up to 32 more numbers.

**Test.** `TestOneEmptyDiskAsAVoterIsAppointedNeedsNoOperator` tries gaps of up to 0.6 s, with and without a restart of the newcomer. Without the fix, the cluster did not settle within a minute for several gaps from 80 ms on.
The tester's script broke at gaps of 0.15, 0.2 and 0.24 s before the fix, and held at each after it.

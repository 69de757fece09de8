# One emptied disk spoiled all doubt

**Found by** a tester of the promises.

**How it showed.** A node that had never had a sender handed everything over, and returned with an empty disk. Of 200 verdicts on doubt from 5 s later, 150 were `unsure`, and `rove token` got 412.

**Cause.** The node could not know whom its disk had known, so it gave up a pending timeout for the whole cluster.

**Fix.** [It gets its names back from its heirs](../a-sender-is-never-forgotten.md), and awaits just those. The span remains for a node whose heirs have lost their disks too.

**Cost.** Such a node asks every other once. It needs format 7.

**Test.** `TestAnEmptiedDiskWithNoLostSenderCostsNoTime`.

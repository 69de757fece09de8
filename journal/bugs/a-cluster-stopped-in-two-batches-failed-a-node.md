# A cluster that was stopped in two batches failed a node

**Found** by `TestTheChartRollsOutGrowsAndShrinksUnderLoad`, once in CI on a busy machine.

**How it showed.** The set of five holders was scaled to 0. One exited with code 1 and `the nodes that could take its shards are down`, though none was, and the others followed within 0.1 s.

**Cause.** The leader had heard of three that were leaving, and the other two were in one zone. No handover can be committed then, so it let the first go at once. Two stayed in that node's last view, so it did not know that the whole cluster was stopping.

**Fix.** While two nodes stay, a node whose handover can't be finished is let go no sooner than 2 s after it began to leave.

**Cost.** A stop that ends with code 1 can take 2 s longer. Signals that are further apart still give that code, and the disk is to be kept either way.

**Test.** `TestNodesThatAreStoppedAMomentApartStopAsOneCluster`. A first try without zones passed.

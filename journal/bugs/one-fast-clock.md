# One clock that ran fast set the cluster's time

**Recorded** by the project, as a cost of [refusing large steps](one-clock-leaps.md). In the simulator, any one node whose clock ran 10% fast made cluster time gain 6 s in a minute, so deadlines and retentions ended early everywhere.

**Cause.** Every node follows a time that is up to 50 ms ahead, and a fast clock is that at each heartbeat.

**Options.** Nodes could follow only the leader, and the leader the voters' median. But sound clocks would then drift apart until a round trip pulled them back, and an earlier release would go on following the fastest. Slowing the fast clock at its source changes nothing for sound ones, so that was chosen.

**Fix.** Each answer to a ping shows the node's own clock. The ping's round trip bounds when that was read, so the leader gets sure bounds on each clock's pace, which no delay can fake. A clock that is surely faster than most voters' in two spans in a row is told to give up the difference. That may be the leader's own.

**Cost.** About 12 bytes in each answer to a ping. A fast clock is followed until it has been measured, which takes 4 s, or 1,000 round trips if that is longer. Up to 0.5% may stay unnoticed, and a node of an earlier release is never slowed.

**Test.** `TestOneFastClockDoesNotSetTheClustersTime`. No script shows it on real nodes.

# A stop of all nodes let late answers pass

**Problem.** Three quiet nodes were killed about 2 s into a `within` of 5 s, and started again at once. Counting only time in which they served, answers passed that were up to 1.5 s late, and over 0.25 s late in 9 of 10 runs.
The promise allows 0.25 s.

**Cause.** Cluster time goes on from what the disks have, and a node with no other writes saved it every 2 s. That had only made timeouts later, which was allowed. It became a wrong verdict once answers were judged by that clock.

**Fix.** A node saves the time every 0.25 s while one of its homes has a timer. In 10 runs no late answer passed. `TestPowerCutGivesARunningDeadlineNoMoreTime` tries six lengths of quiet.
To resume 2 s ahead would have fired timeouts early. To save that often always would cost every idle node four syncs a second.

**A second case.** A home has timers only for the next two hours, so a deadline that was further off still gained up to 1.9 s in the simulator. A home now also remembers the latest deadline that it has left without a timer,
and saves as often until then. That is one number for each shard, and it is not lowered when the deadline is met, since that would take a walk. `TestPowerCutGivesADistantDeadlineNoMoreTime` failed in five of seven cuts before.

**A third case was the test's mistake.** A census of draws saw 382 ms lost, and that was listed as a bug. In the worst of 75 traced cuts, the cut took back 180 ms. The other 190 ms were the election after the start, in which no node has a view or takes an event.
The test had counted the cluster as up from the start of its processes. It now counts from the first view, and requires its old limit in each of twelve draws, where it had required that in one.
Among 648 cuts so measured, the median was 43 ms and the worst 251 ms. The bound is 0.25 s, a tick and a sync. Saving every 0.2 s would close that gap, but costs an idle voter 180 syncs a minute, where `TestSleepingMonitorsCostOnlyTheVotersSyncs` allows 150. So we took it out again.
A second reader agreed that a cluster with no view is down, but found that nothing bounded the election any more. So the test keeps its earlier limit of 0.5 s from the processes' start, and that of a distant deadline counts from there as before.

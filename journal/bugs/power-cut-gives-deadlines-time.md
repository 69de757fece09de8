# A stop of all nodes let late answers pass

**Problem.** Three quiet nodes were killed about 2 s into a `within` of 5 s, and started again at once. Counting only time in which they served, answers passed that were up to 1.5 s late, and over 0.25 s late in 9 of 10 runs.
The promise allows 0.25 s.

**Cause.** Cluster time goes on from what the disks have, and a node with no other writes saved it every 2 s. That had only made timeouts later, which was allowed. It became a wrong verdict once answers were judged by that clock.

**Fix.** A node saves the time every 0.25 s while one of its homes has a timer. In 10 runs no late answer passed. `TestPowerCutGivesARunningDeadlineNoMoreTime` tries six lengths of quiet.
To resume 2 s ahead would have fired timeouts early. To save that often always would cost every idle node four syncs a second.

**Left.** A home has timers only for the next two hours. A deadline that is further off can still gain 2 s.

# A cause in a body that got 429 holds no deadline (open)

**Found** by a tester of the core's fixes, on real nodes. `4e200e32` has it too.

**How it shows.** Under `--pending-timeout 3s`, one node was flooded with posts and refused bodies that held the causes of acknowledged triggers. The flood ended, and each cause was sent again 4.5 s after its 429. Two of three triggers had `missing_event` by then, and all did if that node was restarted.

**Cause.** A body that finds no room is [only skimmed for possible answers](../refusing-only-at-admission.md), so no node knows its other events. The pending timeout is prolonged only while the overload lasts. The [hold after a restart](an-overloaded-node-died-with-its-holds.md) needs a queue at the host, which a 429 for want of room does not imply.

| attempt | with no restart | with a restart |
|---|---|---|
| none | 2 of 3 missing | 4 of 4 missing |
| note every line of a refused body | 0 of 4 missing, in two runs | 7 of 7 missing, in two runs |
| that, and call a node overloaded for 1 s after it turns events away | not run | 0 of 12 missing, in three runs |

**Why it is still open.** The second attempt mends the case, and the simulator's short tests of refusals, letters and holds pass with it. But it was made too late for the whole suite, and it has two costs that nobody has measured. An overloaded node would parse and remember all that it refuses. And any refusal would put the cluster into its overloaded mode for 6 s, in which no spare copies of timely answers are kept, so it may trade this `missing_event` for an `overdue`.

**Test.** `TestACauseInABodyThatGets429HoldsItsKey` is expected to fail. It shows the missing hold, and not the restart.

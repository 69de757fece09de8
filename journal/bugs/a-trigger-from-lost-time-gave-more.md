# A trigger from a time that the cluster had gone back from gave its answer more

**Found** by one of 16,000 seeds of `TestRandomFaultsPassNoLateAnswer`, in which an answer passed 0.37 s late. A script made that 9 s: the voters stop, a shard stores a trigger 9 s later, the power fails, and the shard returns 9 s after the voters.

**Cause.** The voters go on from their own time, so the trigger lies in the future. [Its home moved it back](timeouts-late-after-time-went-back.md) by as much as it was still ahead when the shard returned, and only if that was over a second.
So the time in which the cluster worked and the shard was away did not count. That had been a late timeout, and became a wrong verdict with ages.

**Invariant.** A time by a clock that ran on in an outage counts as that outage's end.

**Fix.** The first leader after an outage notes it in the view: its term, where time went on from, and its length by a wall clock. A monitor from an earlier term moves back to that end, however late its shard returns.
It moves by no more than the length, since a shard may also have worked on behind a cut long after the outage.

**What else it mended.** Each node used to work the length out from its own disk. One that came back from a power cut with an old or empty disk could not, so it dated a trigger from the outage by its whole age, and the timely answer was `overdue`.
That was the cause of all 18 such verdicts in a recorded run with power cuts, under `order: any` as under other rules. Starting nodes now tell each other the newest saved time, so the leader knows it with any disk, and all nodes use the view's figure.

| option | finding |
|---|---|
| Take the end from `SteadySince`, which nodes tell each other | On paper. It has no term, and a node that guesses it too late would move deadlines early. |
| Move only the cutoffs, and leave the timeouts | On paper. It needs two amounts in the engine, and keeps a timeout late by the time that its shard was away. |
| Each node keeps its own length, beside the view's | On paper. It is a second mechanism for the case that the leader has the old disk. |

Two tests had required that the 3 s in which only the voters ran did not count. That time counts for every other key, so their windows now begin at the voters' start.

**Tests.** `TestALateAnswerDoesNotPassAfterItsTriggerWasStoredWithoutTheVoters` and `TestATimelyAnswerCountsAtANodeThatHasLostItsDiskInAnOutage` fail without the fix. `TestATimeoutIsNotEarlyThoughItsShardWorkedThroughAnOutage` guards the bound.

With the fix, no late answer passed in 12,000 seeds. Three had a timely answer `overdue` with no outage: two after leaps of clocks, and one probably by a slow and lossy link.

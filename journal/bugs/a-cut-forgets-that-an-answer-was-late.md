# A cut forgot that an answer was late

**Found by** reading, while cuts became a package of their own.

**Effect.** Under `order: any`, an answer may overtake its trigger. If the key was cut between the two, an answer that was emitted a minute too late could make the trigger `satisfied`.
It takes a key of over 10,000 events. The same line is in `5a0151f3`.

**Cause.** A monitor keeps when such an answer was emitted, and a compaction keeps that only for facts of a type that may answer. A cut gave those times their facts' new numbers, but left the list of facts as it was,
since "a compaction does not read it". So the compaction looked at another fact's type. The random tests of cuts have no stamps, and those of stamps no cuts.

**Fix.** A cut renumbers that list too (`monitor/rewrite.go`).

**A second case.** Of several like answers a cut kept the newest, which may be late while an older one was timely. The trigger was then `overdue`. It now keeps the one that was emitted first (`cut/keep.go`).

**Test.** `TestAnswersThatOvertakeTheirTriggerKeepTheirTimesThroughCuts`.

## The random test that was missing

`TestNoCutChangesWhetherAnAnswerWasInTime` folds the same tries at the same times with and without cuts, and allows no difference but `limit`. Its sources lag, its tries are repeated with and without an age, and some events are a backlog.
With either fix above taken out it fails, at seeds 168 and 14. Its first form missed the first bug, because with three values nearly every trigger had some timely answer.

It found two more ways to a false `overdue`. Neither could pass a late answer.

| case | cause | fix | test |
|---|---|---|---|
| An answer's late try is folded and cut, and its timely try comes afterwards. | The repeat was ignored if its source was retired, or judged on a past that the cut had blurred. | The instances that only this try is in time for end as `limit` (`monitor/earlier.go`). | `TestATimelyTryOfACutAnswerIsNeverCalledOverdue` |
| Under `until`, a backdated trigger is read after its time, and has timely live answers. It takes only a compaction, and no long key. | A compaction dropped the times of timely facts, and a fact with no time counts from when the trigger was read. | All times stay while such a trigger may wait (`monitor/times.go`). | `TestACompactionKeepsTheTimeOfALiveAnswerToABacklog` |

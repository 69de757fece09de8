# A backtest counted the time in which the cluster was down

**Found by.** A tester of the archive.

**How it showed.** Three real nodes were stopped for about 12 s among random posts. Then 48 of 7,042 verdicts differed between the cluster and `rove check` on its archive.
The backtest gave `overdue` for 43 that had passed, `violated` for three `unordered` ones and `satisfied` for a fourth, and it added one `*` verdict.

**Cause.** Cluster time leaves an outage out. A trace log dated its events by the wall clock, the archive kept that as `arrived`, and `check.History` ran its monitors by it. Nothing in an archive said how much was left out.

To confirm that, all times after the stop were moved back in a copy of that archive. It had no arrival for 14.2 s.

| moved back by | verdicts that differ | of those, `overdue` in the cluster and passed by the backtest |
|---|---|---|
| nothing | 48 | 0 |
| 10 or 11 s | 10 | 0 |
| 12 or 12.5 s | 3 | 0 |
| 13 s | 56 | 53 |

So a guess from the silence passes late answers, as soon as it is a second too long. `View.Outages` is no safe source either. It has only the last four, no wall time of their beginnings, and `MaxTimeout` as the length if no disk could tell.

**Fix.** A node gives its trace log a copy of its clock in each tick, and the log dates each event with the host's own arithmetic (`storage/tracelog/clock.go`). The stamp follows the event in its record, so earlier releases' records still read, with none.
A backtest sorts and judges by those stamps. Gaps, breaks, verdicts and `--since` have only wall times, so each hour's summary lists the stretches in which the two clocks ran together (`tools/archive/timeline.go`). Between two stretches, a gap takes the widest reading.

- Cluster time can go back, in a restore or when shards outlive the voters. A stamp therefore names the last outage or restore, and the backtest goes on from the latest time that it has seen before that. Sorting by bare cluster time would pass late answers.
- A host corrects a clock that stood still only after the event is logged. So a stamp that lies over a second from the timeline counts against the answer.

**Cluster time was not enough.** The random test found four more causes. Here six of its archives, with 27,000 verdicts, were judged again with one part taken out of the files. Verdicts at a deadline's edge are counted too.

| taken out | verdicts that differ | of those, timely answers called `overdue` |
|---|---|---|
| nothing | 112 | 0 |
| everything, as before the fix | 2,609 | 1,868 |
| the cuts of ages | 1,527 | 860 |
| how far deadlines were held back | 403 | 70 |
| the stamps of refused tries | 155 | 19 |
| later tries with earlier stamps | 113 | 3 |

- An age that spans an outage counts it. Uncut, it dates a trigger too early, and an answer too: 555 late answers passed.
- After a restart, deadlines wait for 6 s, and an old answer that comes meanwhile still counts. The backtest fired them after one. An event now says how far the watermarks had got.
- A node that is not ready refuses a post without logging it, and lends its stamp to a retry that states no age. The log now asks that memory too.
- An answer counts from its earliest stamp, but the archiver kept only the try that arrived first.

**The three under `order: any`.** That archive is gone, so they could not be looked at one by one. Moving the times back left all four causes in place, and each gives just that symptom. The uncut ages are the likeliest.
`order: any` has no cause of its own. It shows each about twice as often (566 of the 860), since an answer that does not follow its trigger is `overdue` under the other rules anyway.

**Wrong guesses.** The present watermark was logged first. But a new process's watermarks lie 6 s back, behind deadlines that fired before the stop, and 44 `violated` became `unordered` in one run.
Starting from the disk's last time less a second then accused 18 triggers in four runs, where a second outage came while deadlines were still held. The log now keeps the highest watermark, across a planned stop too.

Runs with other faults then broke the first fix in three ways:

- After all nodes were paused for 7 s, 27 of 600 timely answers were `overdue`. Their first tries had been refused, which holds back only their own keys. The log now knows the keys and shards that a watermark names.
- A restore notes no outage, so the time that it took back went unseen.
- A paused node logged events by a clock that the cluster then gave up, and 103 of 600 were `overdue`. Only a node that is ready, and has just had a tick, now adds to the timeline.

**Cost.** `BenchmarkAppend` (internal/storage/tracelog) went from 92 to 110 ns an event to between 113 and 130, in four runs each on a shared machine.

**What is left.** Of the 112, in 43 a timely answer came within a second of the deadline's firing, and only the backtest passed it. The others are `unlinked` rules whose event came after its wait, at about the time of the firing.
Reading the cluster's own `overdue` verdicts would settle those, but only for unchanged rules, and would have each backtest parse nearly all verdicts. It was not built.

One difference is open. A try that a node logs and then refuses counts in the backtest, but the cluster forgets it if that node stops (`TestABacktestLeavesOutATryThatTheClusterNeverTook`).
With one node alone for 12 s under posts, eight runs had 58 to 105 such keys of 600. Most were timely answers that only the backtest passed, and 1 to 41 were `overdue` only there. Logging refusals would not settle it, since a refused event may still be committed.
Such a try can decide a verdict. With three planned stops and no gap, a backtest gave `violated` for `unordered`, and `satisfied` for `overdue` (`TestATryThatTheClusterNeverTookDecidesNoBacktest`).
The pass is true to when the answer was emitted. The violation need not be, since the wait runs while the unlinked event's sender finds no node to take it.

**Tests.** `TestABacktestEqualsTheClusterAcrossRandomOutages` (internal/verify/e2e) runs random posts, two outages and a pause on real nodes. The cluster itself shows which keys are at an edge, by the same rules with windows that are a little off. Before the fix, and with no pause, three seeds gave 434, 461 and 76 differences.
With the pause, 3 of 13 later runs failed by 2 to 4 verdicts. Their archives were not kept, but each had a post that seems to have waited through the pause. So the edge now spans a post's whole try, and keys whose tries the cluster may have forgotten are left out. Eight runs then passed, and both earlier builds still failed.
A second reader put those keys back, since none of their 853 verdicts differed in seven runs, four at a time on five cores. The wider edge stays, as the manual measures it from an arrival, and one of the seven needed it.
Another of them failed by two verdicts of one key, with or without either change. Two tries of its answer had waited through the pause, and only the refused one stated an age. The cluster passed it, and the backtest did not (see below).
Four clusters with the race detector on four cores collapsed, and three of them differed by 8 to 300 verdicts. The keys that were looked at mostly had tries that were logged and then not committed for many seconds.
`TestABacktestCountsTheTimeInWhichTheClusterRan` (internal/tools/archive) has clocks that go back, stand still and leap. One of its first 300 seeds fails, as `TestALeapDoesNotUndoTheSecondRestoreOfABackup`. With that leap 0.2 s longer, it passes.

**Two tries in a pause.** With six runs at a time on five cores, and their archives kept, 4 of 18 failed, by five keys. Four of those had the same course:

1. Two tries of an answer wait at one node through the pause. The one that states no age is logged on waking, by its handler.
2. The one with an age is refused unlogged, since the node can't date it. The loop notes its stamp.
3. The loop then submits the first, and the host lends it that stamp. So the cluster passes the answer at once.
4. The sender's next try comes 0.7 to 1.1 s later. Nothing is held by then, so the backtest has fired the deadline.

The log had asked the node's memory of refusals, but before step 2. Now a host that backdates an answer by over 20 ms has it logged again (`TestAnAnswerThatARefusedTryBackdatesIsTracedAgain`).
If the log had recalled that stamp already, the second record is needless, and the archiver drops it. Three other ways were weighed, and not built:

- The backtest could lend a later try's age to the first. But the archive looks the same if that age was first stated after the deadline fired, and the cluster then says `overdue`.
- The log could see refusals before the loop does. But a refusal can also come between the logging and the submit.
- Refused tries could be logged. That would count more tries that the cluster never took.

A trigger that loses the same race still counts from its later stamp in a backtest, since no repeat moves a deadline. No run showed that.

**A hold that began too late.** The fifth key was `overdue` in the cluster, and passed by the backtest. Its answer was refused 47 ms after the deadline had fired, and its age made it hold the key from 3 s before.
The next try logged that hold, and the backtest took it to mean that the deadline had waited. A logged hold now lies no further back than the key's deadlines had got in the round before it began (`TestHoldsSayHowFarAKeysDeadlinesHaveFired`).

**A hold of over 10 s.** The log cut every hold to 10 s, since a new process knows no watermark. After all nodes were paused for 18 s, a backtest therefore gave `violated` for `unordered`, and `overdue` for a timely answer (`TestABacktestWaitsThroughALongPauseAsTheClusterDoes`).
That bound now applies only to a process's first watermark. The price is that a node which alone was paused or cut off logs a hold for all that time, while the others fire deadlines.
For an event that it took in then, a backtest can give `unordered` where the cluster gave `violated`, or pass a timely answer that was `overdue`. That was so before, within 10 s.

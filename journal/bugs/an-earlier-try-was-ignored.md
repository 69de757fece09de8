# An answer's earlier try was ignored

**Found by** a reader of the engine, who saw the first case below. A new random test found it too.

**Effect.** An answer counts from the earliest stamp of its tries. In four cases the monitor kept a later one, so a timely answer was `overdue`. None could pass a late answer.
Each takes a try that is stamped too late, usually because it states no age.

| case | cause | fix | test |
|---|---|---|---|
| Under `order: any`, both tries come before the trigger. | A repeat was looked at only if an open instance's time had run out. | It is always looked at if a trigger that is yet to come may take it. | `TestAnEarlierTryCountsForATriggerThatIsYetToCome` |
| Under `order: any`, the timely answer follows an equal, late one of its source. | A run of equal events is one fact, which had the first one's stamp. | That fact takes the earliest stamp of the run. | `TestARunOfEqualAnswersCountsFromItsEarliestStamp` |
| A cut drops the answer between its tries, and keeps an equal one. | The timely try had no fact to correct, and no instance to doubt. | The equal fact takes its stamp. | `TestAnEarlierTryCountsThoughACutKeptAnEqualAnswerInItsPlace` |
| A connector's backdated answer has a live trigger. | The stamp decides there, but repeats of backdated events were skipped. | They are treated like any other. | `TestAnEarlierTryOfABackdatedAnswerCounts` |

The last three came from reading the code while writing the oracle. The fixes (`monitor/earlier.go`, `monitor/times.go`) write only the record that already held a fact's stamp, so the stored format is the same.

**Why a fact may take another event's stamp.** It must have the same type, guards and values, so no rule with `order: any` can tell the two apart, though a message may name the other one.
An `until` rule can, since it counts each event and asks what that follows. So no stamp is lent among the events of a type that such a rule totals.

**Still open.** A cut keeps one of the answers that are equal for one rule, but a fact has one stamp for all rules. If a second rule totals the type, or tells the two answers apart, the third case remains (`TestAnEarlierTryCountsThoughACutDroppedItsAnswer`).
A fix needs a new record: by rule, the earliest stamp that found no fact, so that a later trigger which it may answer ends as `limit`.

## The oracle

[The random test of cuts](a-cut-forgets-that-an-answer-was-late.md) compares a monitor with itself, so it can't see a mistake that both runs share.
`TestTheStampsOfAllTriesDecideWhetherAnAnswerWasInTime` shares its generator, and runs the brute-force evaluator twice, with two tests of time that read only the tries:

- An answer **may** count if some try is timely for the trigger's first try. Any other `satisfied` fails the test.
- It **must** count if some try is timely for every try of the trigger, and was ready before the timeout. Then `overdue` fails the test.

The two agree on 97% of verdicts. On the generator's histories of 20 to 60 events the old code failed in 2 of 2,000 seeds, because nearly every trigger had some other timely answer.
With mostly short histories and more retries it failed in 11 of 9,000. That is still rare: with the first fix taken out, the 750 seeds of an ordinary run pass. So the scripted tests are the guard for these four cases.
An ordinary run does fail if the slack is made 0.5 s. After the fixes, one of 54,000 seeds fails. That is 90082, which has the shape of the open case.

The oracle allows a trigger to count from its first try. If that states no age and opens the instance, a later try with an age does not move the cutoff.

## A trigger's earlier try

A second reader tried that case in a monitor. Under `within: 10s`, a try with no age opened the instance, the next stated an age of 20 s, and an answer that came just then was `satisfied`. If the trigger still waited for its past, it was `overdue`.

We left it, since the promise is that a try with no age counts from its arrival, and no system can promise more. Such a trigger and a prompt answer must give `satisfied`, or no plain post ever could. That verdict is final, and the try with an age may come just after it.
By the code, rove's own senders mix the two kinds only beside a node that takes no ages, or from a ring of another boot while a stalled node still has the try from before.

Moving the cutoff where the tries come in the lucky order was weighed on paper. Each repeat of a trigger would have to find its instances, also in a cut key. And `until` has kept no stamps of the events that it took for timely, so it could only give up.

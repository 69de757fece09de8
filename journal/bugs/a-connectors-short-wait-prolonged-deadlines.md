# A connector's short wait prolonged deadlines

**Found by.** The author of [the fix for backlogs](backlog-passes-deadlines.md), who recorded both cases as open.

**How it showed.** A trigger that had waited for 0.5 s let an answer pass that was 0.75 s late. And a timely answer from before a connector's first start was `overdue` once its trigger was read.

**Cause.** Only a longer wait was told to the cluster. An early answer kept its arrival only once a connector was known.

**Fix.** Every record's event says when it was written and sent. If it is still live, only the difference counts, and its `within` begins that much earlier. So the clocks of two connectors are not compared. An answer that waits, or that a rule in any order may use, always keeps its arrival. Both begin with format 5.

**Other ways.** Backdating every event needs no change in the monitor. But every `overdue` would then take 5 s, and two connectors' clocks would decide live verdicts. Crediting an answer with its own wait would let a producer's slow clock pass a late one.

**Cost.** About 55 bytes on the wire for each record's event, and ten in the state for each such answer, also with no connector. An answer that has waited no longer takes the short cut that settles all instances at once. An answer that a connector holds for over 0.25 s past its deadline is `overdue`, as it already was after a library's trigger.

**Test.** `TestALiveConnectorsWaitAddsNothingToADeadline`, and `TestALateAnswerNeverPassesBecauseOfWhenItsTriggerWasRead`, which had excused the second case.

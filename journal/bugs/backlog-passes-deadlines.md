# A topic's backlog passed every deadline

**Found by.** A tester of users' reports.

**How it showed.** Orders were paid after 5 s under `within: 2s`. A connector that started afterwards gave 10 of 10 `satisfied`.

**Cause.** `within` ran from the trigger's arrival, so the connector's wait was added to it.

**Fix.** The connector asks where each partition ends five times a second, so it knows without the producer's clock whether a record is new. An event that it sends over 500 ms after that is replayed, with its record's time and the time of sending. Two such events are compared by their times. The time of sending ties that clock to cluster time, so a live answer is judged by its arrival. This begins with format 5.

**Other ways.** Plain replayed events would be overdue after `--pending-timeout` even under `within: 72h`, and any live answer would pass. Waiting at least that timeout kept the tester's verdicts back for 30 s. The first version also let a late answer through the short cut that settles all instances at once, which the random test found.

**Cost.** Up to 500 ms of waiting still counts for nothing. A backdated trigger's `overdue` comes `within` after it is read, and at least 5 s. A library's answer that arrives before such a trigger had no stored arrival, which was [a bug of its own](timely-answers-missed-a-backlog.md).

**Test.** `TestALateAnswerNeverPassesBecauseOfWhenItsTriggerWasRead` and `TestABacklogIsJudgedByItsOwnTimes`.

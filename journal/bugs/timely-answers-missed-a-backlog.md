# Timely answers did not count for a trigger that was read late

**Found by.** A tester of the changes to the connectors, files and the forwarder.

**How it showed.** A connector was down for 5 s. Under `within: 2s`, 50 of 50 instances were overdue, though each answer was acknowledged in time.

**Cause.** An answer that came before its backdated trigger had no stored arrival, so it counted from when the trigger was read. Reading the code showed one more case: under `order: any`, an answer from the same backlog could be too early, as in a replayed file.

**Fix.** Beside a topic's connector, an answer keeps its arrival if it waits, or if a rule in any order may use it. No answer is too early for a backlog's trigger.

**Other ways.** Keeping every arrival would cost all users the room, and the short cut that settles many instances at once.

**Cost.** About ten bytes for each such event. An answer from before a connector's first start still has no arrival, and can be overdue.

**Test.** `TestALateAnswerNeverPassesBecauseOfWhenItsTriggerWasRead`, which had excused this case, and `TestAnEarlierAnswerCountsHoweverLateItsTriggerIsRead`.

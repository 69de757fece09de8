# A shorter `within` of an `until` counted events that it made late

**Found by** reading the code behind a recorded run's find (ledger-5). A box that was emitted after 6 s counted under `within: 3s`, since it had been stored under `1h`.

**Cause.** A counted event keeps its stamp only if it is late by the rules of the time.

**Fix.** When an `until` gets shorter, each counted event with no stamp gets the latest that it can have had: the key's last fold, or the earliest cutoff of the instances before it. The first idea was the last fold alone, but that could make the event late for another rule's instance, which the put had not touched. Keeping every stamp would cost all keys, and mend no stored one.

**Cost.** If the new deadline has passed at the key's last event, a timely event may count as late, so the instance is `overdue` where a delayed event would have completed it.

**Test.** `TestNoPutPassesALateAnswerOrForgetsIt`.

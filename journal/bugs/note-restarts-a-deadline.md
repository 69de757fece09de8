# A note that came late gave its trigger a new deadline

**Found** by a tester of deadlines, and by one of the connectors. Under `within: 2s`, 40 of 40 answers that came 8 s after their triggers were `satisfied`, since each trigger had a reference whose note was stored late. Every span of a trace has a reference, so the connector's `wait` was added to every `within`.

**Cause.** An instance counted from the fold that opened it, and that was the fold of the note's answer.

**Fix.** It counts from when the last event of the trigger's past was stored. [The design](../deadlines-count-from-stored-arrivals.md) has the options.

**Cost.** About 16 bytes of state for each event that comes while a question is open. It needs format 5.

**Test.** `TestDelayingNotesChangesNoVerdict` runs 3,000 random histories with and without late notes, and wants the same verdicts.

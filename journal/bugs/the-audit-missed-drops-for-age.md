# The audit missed drops for age

**Found by** the suite, when `TestShortForms/retention` failed on a swamped machine where acknowledgements took 7.6 s.

**Cause.** A client resends an event for half of `--retain`, and then drops it. The audit knew only the drops that `Emit` reports.

**An attempt that was undone.** The record counted a drop whose notice was acknowledged at least that long after the event was emitted, and the test below passed.
A second reader found that looser than the old check: a premature drop during a stall is acknowledged late too, and would have been excused. A fix needs the time at which the client gave up.

**Test.** `TestEventsThatOutliveAShortRetentionBreakNoPromise` freezes all nodes for 7.6 s, and is expected to fail.

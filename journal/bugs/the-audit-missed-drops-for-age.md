# The audit missed drops for age

**Found by** the suite, when `TestShortForms/retention` failed on a swamped machine where acknowledgements took 7.6 s.

**Cause.** A client resends an event for half of `--retain`, and then drops it. The audit knew only the drops that `Emit` reports.

**Fix.** The record counts a drop whose notice is acknowledged at least that long after the event was emitted. Such an event may have arrived, so its key may be marked and need not be. The scenario's times are unchanged.

**Test.** `TestEventsThatOutliveAShortRetentionBreakNoPromise` freezes all nodes for 7.6 s.

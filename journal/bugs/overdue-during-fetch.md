# A deadline fired while its answer waited behind a fetch

Found by a tester of the engine (engine-14).

**How it showed.** A release behind a trigger that needs 30 MB of values, at a round trip of 150 ms, left its hold `overdue`.

**Cause, fix and cost.** As in [the same bug behind a search](overdue-during-search.md). A host reports what it holds whatever it is waiting for.

**Test.** `TestNoDeadlineFiresWhileANodeHoldsItsEvent`, whose case "behind a fetch" got `overdue` and `missing_event` without the fix.

**Rerun.** `satisfied`, with both events acknowledged after 10.5 s.

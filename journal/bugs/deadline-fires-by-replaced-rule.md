# A deadline fired by a replaced rule

**Found by.** A tester of deadlines.

**How it showed.** `within` was raised from 3 s to 1 h for existing keys, and 20 of 20 waiting triggers were `overdue` at 3 s.

**Cause.** Only a host adopted, and no host runs a key that has no event.

**Fix.** Now [the home adopts](../adoption-at-the-home.md) before it fires.

**Cost.** None of its own.

**Tests.** `TestADeadlineFiresByNoReplacedRule`.

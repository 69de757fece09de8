# A result that `fd5eef8` stored rounded gave a false violation

**Found by** a second tester of the engine, by reading [the fix for rounded values](upgrade-changes-fingerprints.md). On a large key, `size(q.items) / 3 * b.n == b.total` was `satisfied` before the upgrade, and `violated` for the same trigger after it.

**Cause.** The state kept 3.3333333333333335 for `size(q.items) / 3`. That fix let it equal another operand that is as close, which does not help once the rule computes on with it.

**Fix.** In such a monitor, a stored result within a few roundings of a fraction of small numbers is read as that fraction (`rules/rounded.go`). A new result that would be misread so is not abridged.

**Cost.** This is a guess, since the digits are gone. It misses a fraction whose numerator times its denominator passes 2^30. An exact result that an earlier release stored, and that only looks rounded, moves in its 16th digit.

**Tests.** `TestResultsThatWereStoredRoundedComputeExactly` loads a state that `fd5eef8` wrote, and had false violations without the fix. `TestNewResultsInAnOldMonitorStayExact` guards the other side.

**Rerun.** Both triggers are `satisfied`.

# Comparing lists with shared parts froze a node

Found by a tester of the engine.

**How it showed.** `[attrs.n].map(x, [x, x])`, with 34 such steps, takes a few kilobytes and has 2^34 items. A guard that compared two of those stopped all keys at its node, after one small event.

**Cause.** `==`, `!=` and `in` were left to CEL, whose comparison is not counted and can't be stopped.

**The same mistake elsewhere.** We found three more.

- The error for a missing key spelled the key out, so `{"a": 1}[list]` never ended.
- Comparing such a list with an abridged attribute wrote it out for its fingerprint, until the memory was gone.
- A long text was counted at each use of its attribute, but not when it came from a loop's variable, a list or a map.

Conversions, orderings, `size` and the tests of text refuse a list without going through it.

**Fix.** Comparisons go item by item under supervision (`rules/comparisons.go`), so a long one moves to the background and ends when its rule is withdrawn. Texts are counted where they are used (`rules/operands.go`).
The error names no key. A value that would take over 64 MiB when written out gets no fingerprint, and the comparison is unknown.

Bounding the full size of every list was weighed and dropped. It would make rules unknown that work today, such as one that takes the size of a list of 3,000 references to one long text.
No rule is refused, and the work that counts toward `limit` is unchanged.

**Cost.** A comparison of two computed values, and a function of a loop's variable, take one more call in CEL. On a busy machine, the difference for loops over 1,000 items was within the noise. But a tester later measured twice the CPU for nested loops that compare their variables, such as `x.ids.all(a, y.ids.exists(b, a == b))`.

**Tests.** Without the fix, `TestWorkOnSharedPartsCanBeStopped` could not stop the comparisons or the lookups, and `TestAnAbridgedValueIsComparedWithSharedPartsInBoundedMemory` ran out of memory.
`TestComparisonsAgreeWithPlainCEL` checks that results are as before.

**Rerun.** On three real nodes, other keys waited at most 0.1 s, while the event's sender got 503.

# A hop left a long key's rows on one disk

**Found** by a tester of the core, on real nodes.

**How it showed.** A key of 31,000 sources hopped while one holder was in a planned restart, and its home then died. The key looked whole until an event named an old source. That wiped its state, and an open instance never got a verdict.

**Cause.** For a missing holder, a home logs a large state whole with its pieces. Rows came later, and were left out. The check for lost pieces after a recovery ignored them too.

**Fix.** A monitor that has had a cut is whole only with its rows and all its pieces (`Header.HasParts`). So its hops count as large however small its state is, the home logs its rows too (`shard/large.go`), and a recovery that has lost one marks the key at once (`shard/lostpieces.go`).

**Cost.** Each commit of a key with over 10,000 events waits for both holders. If its parts have over 1 MiB, a holder that is away gets a successor, to which the key is copied first. On three nodes, a key of 200,000 sources waited for at most 1.3 s when a holder was killed or restarted.

**Test.** `TestTheRowsOfALongKeyOutliveTheOnlyHolderThatSawItsLastHop` failed without the fix.

# After RESET ALL, a flow followed its transaction's uncommitted events

**Found by.** A tester of the clients, with a random test in all four languages.

**How it showed.** A transaction wrote `paid` and ran `RESET ALL`. Its flow then called `follow`, and emitted `released` before the commit. Six of six such violations were `satisfied`.

**Cause.** `rove.latest` takes the transaction's own events from a key's number by a list in local settings, which `RESET ALL` clears.

**Fix.** It now sees when that list is incomplete: the key's row has this transaction's start time and no entry, or its first entry says that it was not the first. It then finds the transaction's own rows in the outbox, by the state of their `xmin`.

**What lost, on paper.** A column with the committed number would need a migration that locks `rove.keys`. An error would fail a good transaction.

**Cost.** Only in that case, the outbox is scanned, which takes a predicate lock in a serializable transaction. A transaction that also deletes its own rows from the outbox still gets the old answer.

**Test.** `TestNoStatementOfATransactionChangesTheLatestCommittedEvents`.

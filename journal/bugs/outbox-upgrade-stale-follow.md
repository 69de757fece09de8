# `Follow` missed events while the outbox's upgrade ran

**Found by** a tester of the operator's tools. A test of every statement added the later cases.

**How it showed.** The Go client of `160ee38` ran under load while `psql` ran the new SQL with a pause before each statement. Keys of over 1,000 bytes got 3 to 82 false violations.
In the same window, on a key of any length, a transaction that had just written an event read no earlier one, and `rove.outcome` denied an earlier commit.

**Cause.** `psql` commits each statement. The new `rove.emit` came before the new `rove.latest` and `rove.outcome`, and the old ones know neither a long key's digest nor a key's earlier sources.
Besides, PostgreSQL lets an open transaction call a function's old text until it next takes a new lock.

**Fix.** The two readers are now replaced first, since they read what either `rove.emit` writes. If the database has long keys, the upgrade then waits for the transactions that are open.
`rove.late` and its grants come in one statement, before anything uses them. `fd5eef8` has no such schema.

**Cost.** That one upgrade can take a minute longer on a database with long keys.

**Test.** `TestAProgramWorksAfterEachStatementOfTheMigration` failed without the new order, and `TestATransactionThatSpansTheMigrationFollowsALongKey` without the wait.

**Rerun.** With a pause of 0.3 s, real processes gave 61 false violations before. After the fix they gave none, with pauses of 0.3 s, 20 ms and 5 ms, with no pause, and in one transaction.

**Still open.** An upgrade that is one transaction can't wait, since its functions all appear at once (`TestATransactionThatSpansAnAtomicMigrationFollowsALongKey`). The wait also misses a transaction that outlasts it, and a database's first long key.
Having the new `rove.emit` keep the spare rows current was not tried, since a key that is new has no spare row.

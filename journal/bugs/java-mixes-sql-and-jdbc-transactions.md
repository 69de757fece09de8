# Java lost track of a transaction that SQL began

**Found** by a tester of the clients, who mixed `BEGIN` or `START TRANSACTION` as SQL with JDBC's own calls.

**How it showed.** There were two forms.

- With auto-commit off, `commit()` or `rollback()` ended such a transaction, and the wrapper took it to be open for good. A later statement under auto-commit got a ticket, which the next transaction reused. `Outbox.emit` then threw (6 of 6), and a trigger's event followed an unrelated flow, which was a silent pass (8 of 8).
- Under auto-commit, `setAutoCommit(true)` counted as a commit, though the driver ignores it. The flow then followed events that had not committed, which was also a silent pass (8 of 8). The new test showed the same after a `commit()` that the driver refuses, and a false violation after a refused `rollback()`.

**Cause.** `Session.begun` changed only with a text of SQL, and the calls of JDBC did not look at it.

**Fix.** With auto-commit off, those three calls end the transaction, whatever began it. Under auto-commit they leave one that SQL began alone. This sends nothing more to the database.

**Still open.** If `BEGIN` goes through the wrapper under auto-commit and `COMMIT` goes to the driver's own connection, the wrapper still takes the transaction to be open. The next transaction's triggers can then follow an unrelated flow. No fix was built. The driver's flag looks the same for a transaction that has ended, one that has failed and one behind a pooler that reports nothing, so a fix would need a new query or the driver's internals.

**Test.** `TestAJavaProgramFollowsWhatItCommitsOverJDBC` has seven new parcels for the fix, and an expected failure for what is open. Without the fix, the program threw at the first of the three `started-and-` parcels, and the other four had wrong verdicts.

**A tester of the fix** ran 2,500 random sequences, in which false passes fell from 126 to 0. With HikariCP and DBCP one case got worse, in 6 of 480: `BEGIN` under auto-commit, an event, a refused `rollback()` and `close()`.
That leaves an open transaction in the pool, and a later release now passes. Other such leaks passed before too, so the fix stays. This has no test, and no fix was tried.

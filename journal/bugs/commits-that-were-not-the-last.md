# A savepoint and a prepared transaction counted as commits

Found by testers of the clients.

**How it showed.** 10 of 10 releases before their payment's commit were satisfied, after a nested `rove.psycopg.transaction`, and after `PREPARE TRANSACTION` in Java.

**Cause.** The flow got the committed ticket when a wrapper's block or statement ended, although the transaction went on. Go, Node.js and Python did the same at the library's commit after a `PREPARE TRANSACTION`.

**Fix.** Only the outermost commit ends the doubt. A nested Python block joins the ticket of the one around it. In a transaction of the program's own, the flow holds the ticket unread for as long as the driver shows that it is open.
A prepared transaction's ticket stays unread in all four clients. Python sees no statements, so there that holds for every transaction that ended unseen.

**Cost.** After a commit in two phases, the flow is unsure of the transaction's keys. Where the server reports no end, a Python block in the program's own transaction is still taken at its word.

**Tests.** `TestEventsFromSQLStayTiedToTheFlowThatCommitsThem` in the kit, `test_only_the_outermost_block_commits` and `test_a_savepoint_in_the_programs_own_transaction_is_no_commit`.

# A quoted semicolon took a transaction's snapshot

**Found by** a tester of the fixes, before any release had it.

**How it showed.** After `SET LOCAL app.user_agent = 'X11; Linux'` on a wrapped JDBC connection, `SET TRANSACTION` failed, and a query after `LOCK TABLE` missed a row.

**Cause.** [The search for a text's later statements](a-batch-left-its-flows-out-of-the-seal.md) took every semicolon for a statement's end, and the wrapper then ran its own query.

**Fix.** That search sees the text without its literals, quoted names, dollar quotes and comments.

**Cost.** A text that begins with a set-up is scanned three more times. The scan assumes `standard_conforming_strings`, which is the default.

**Test.** `SqlTextTest`.

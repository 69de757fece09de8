# A question before the commit rolled the transaction back

Found by a tester of [the fix that added the question](hidden-end-of-a-transaction.md), before any release had it.

**How it showed.** A Go program attached with its request's context, and committed with one that could not end. When the request ended during `Commit`, 50 of 50 commits failed with "conn closed".

**Cause.** The question left the context of `Attach` only if that had already ended, and pgx closes the connection of a query that is cut short.

**Fix.** The question, and the new ticket that may follow it, end only 10 s after that context. A plain timeout would lose the transaction of a program that is willing to wait for a slow database.

**Cost.** With a database that does not answer, `Commit` returns 10 s after the context's end.

**Test.** `TestAnAttachedCommitOutlivesTheContextOfAttach`.

# A transaction with very many keys made its Node.js flow inconclusive

**Found by** a tester of the clients, as a lead.

**How it showed.** After one transaction with 150,000 events from a trigger, the client reported a damaged token, and the flow was marked for all keys.

**Cause.** The client passed the committed events to its own flow as a token's text, which may have at most 4 MiB.

**Fix.** The flow takes the token itself, as in Go.

**Cost.** None.

**Test.** `clients/node/test/transaction.test.ts` failed without the fix.

**Rerun.** With PostgreSQL and 150,000 such events, there was no report and no mark.

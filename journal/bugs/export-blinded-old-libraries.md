# Old libraries could not read a transaction's export

Found by a tester of [the fix for later events](tokens-in-sql-left-events-out.md), before any release had it.

**How it showed.** A consumer with the library of `bb9736ec` reported a damaged token, and 10 of 10 releases were inconclusive.

**Cause.** The export had gained the transaction's ticket as a reference for all keys, which makes an `r2.` token.

**Fix.** The ticket is in a clock with no entity, which today's readers turn into references for all keys. Every release takes it for some other key's clock.

**What lost.** A second token after a comma was weighed on paper. To an old reader it is damage, which makes all keys unsure.

**Cost.** Released libraries follow only the events before the export, as they always did.

**Tests.** `TestOldLibrariesReadTheTokenThatAFlowsFirstTransactionExports`. `TestAnExportedTokenHasItsTransactionsLaterEvents` still holds.

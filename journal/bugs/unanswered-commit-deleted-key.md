# A commit with no answer was taken for a rollback if it had deleted its key's row

**Found by.** A tester of the connectors, as a lead.

**How it showed.** The flow did not follow the transaction's events, which gave a false violation.

**Cause.** `rove.outcome` looks for the events' numbers in `rove.keys`.

**Fix.** A trigger notes that the transaction has deleted from that table. The transaction's status then decides alone.

**Test.** `TestACommitWithNoAnswerThatDeletedItsKey` (clients). Without the fix, the Go run gave `violated`.

**Rerun.** There was no script.

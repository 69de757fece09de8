# `SET TRANSACTION` failed behind a pooler that replaces each session

It was a known issue of the Go client.

**How it showed.** After `Begin`, `SET TRANSACTION ISOLATION LEVEL` failed with "must be called before any query".

**Cause.** No such session has the mark that proves its database's name, so `Begin` at last asked for the name within the transaction, which took the snapshot.

**Fix.** It uses the name from its previous try, and checks that before the first statement that takes a snapshot anyway, or before the commit. A ticket with a wrong or unchecked name makes its flow unsure.
A chained transaction, as in Node.js, would lose what a driver has set in its `BeginTx`. The number of round trips is the same.

**Test.** `TestAProgramSetsItsIsolationBehindAPoolerThatReplacesEachSession`.

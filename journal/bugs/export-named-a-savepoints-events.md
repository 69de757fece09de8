# An export named events that a savepoint then took back

Found by a tester of the clients. `4e200e32` has it, in all four languages.

**How it showed.** A token was taken inside a savepoint that was rolled back. Ten of ten releases before their payments were `satisfied`.

**Cause.** Beside the ticket, the token had the numbers of the events so far, [for old readers](export-blinded-old-libraries.md). The rollback gave those numbers to later events.

**Fix.** No number leaves the database while a part of its transaction can take it back. While a savepoint is open, `rove.pending` gives a reference to the ticket in place of each event that a savepoint wrote.
It lies in the key's own clock, which every release passes on. So the new SQL also mends the libraries of `4e200e32`.

**What lost, on paper.** With the ticket alone, a reader of `bb9736ec` would miss the events of a savepoint that stands, and be falsely violated.

**Cost.** If a flow attaches and exports inside a savepoint, and nothing had a ticket before, the reader is unsure of what savepoints wrote earlier. That flow itself always was.

**A regression.** A tester of this fix found that an export failed its transaction after a savepoint's event and `SET TRANSACTION READ ONLY`, since it takes a write to learn whether a savepoint is open.
A read-only transaction is now taken to have one open (`TestAnExportWorksOnceItsTransactionIsReadOnly`).

**Test.** `TestAnExportedTokenHasASavepointsEventsOnlyIfTheyStand`.

# Java's wrapper rolled back other threads' rows

Found by a tester of [the fix for auto-commit](commits-with-no-ticket.md), before any release had it.

**How it showed.** Four flows shared one connection under auto-commit, and one met duplicate keys. Of 900 good `INSERT`s, 625 succeeded, and 197 of those were not in the table.

**Cause.** The wrapper put a flow's lone write between `BEGIN` and `COMMIT`, to give it a ticket. Other threads' statements fell into that transaction.

**Fix.** That is undone. The wrapper never begins a transaction.

**What failed.** A lock on the session holds back only what passes that wrapper. With it, a good `INSERT` on the driver's own connection still fell into a failed transaction. A second wrapper, `COPY` and an updatable result set pass it by too.

**Later.** Under auto-commit, a trigger's events [became unsure](ticketless-events-were-sure.md).

**Test.** `TestAJavaProgramFollowsWhatItCommitsOverJDBC`, whose last part marks the open bug.

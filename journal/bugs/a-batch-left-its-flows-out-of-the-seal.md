# A JDBC batch left its flows out of the seal

**Found by** a tester of the clients (clients-3 and clients-13).

**How it showed.** A consumer added each message's row to a batch in that message's flow. The triggers' events were sure, with none of those pasts: 20 of 20 healthy parcels were `violated`, and 20 of 20 seized ones passed. A text such as `SET LOCAL ...; INSERT ...` did the same, and so did statements between `BEGIN` and `COMMIT` under auto-commit. Separately, `SET TRANSACTION` failed after a comment or in a batch.

**Cause.** The wrapper saw only the flow that executed a statement, and judged a text by its first word. A batch had no text.

**Fix.** A statement keeps the flows and texts of its batch, which join the transaction in which that runs. A text that begins with a set-up gets its entry afterwards, if it has more statements and leaves the transaction open. Comments are skipped, and `BEGIN` counts under auto-commit. A row that is changed through a result set had the same fault, and includes its flow too.

**Cost.** A transaction that SQL begins under auto-commit now has an entry too, which is one round trip.

**Not chosen.** Adding such flows with no query would leave them in the next transaction after a rollback that the wrapper does not see. Only an entry shows which transaction it is.

**Test.** `TestAJavaProgramFollowsWhatItCommitsOverJDBC`, from `added-to-a-batch` to `isolated-in-a-batch`.

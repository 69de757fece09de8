# Events that no ticket could reach were sure

It was a known issue, whose first fix [lost rows](auto-commit-lost-other-threads-rows.md).

**How it showed.** Under Java's auto-commit, or in a transaction that began and committed within one text, a trigger's event followed no flow, and was falsely violated.

**Cause.** No statement can enter a ticket there, and the database took the event for one of plain SQL.

**Fix.** The statement itself says so, by the comment `/*rove*/`, which `rove.append` finds in `current_query()`. An event of such a statement with neither a ticket nor an `after` is unsure, until a late ticket links it.
Go and Node.js mark only such texts. Java marks every statement, since a prepared one may later run in either mode. Its driver splits texts and looks at their first word, so the mark follows each statement's first word.

**What lost, on paper.** A setting of the session would reach other threads' and, behind a pooler, other programs' statements. A token in the comment would give an exact verdict, but a prepared statement's text is fixed.

**What went wrong.** The schema at first had the mark in its own text, so events that were sent in one query with it were unsure. `TestARowThatIsRepeatedAfterItsKeyExpired` showed that, and we first blamed the machine's load.

**Cost.** Under Java's auto-commit, a trigger's true violation is `inconclusive` too, unless the trigger gives a token.

**Still open.** The flow's later events miss such an event unless it calls `follow`. By reading, a deferred trigger under auto-commit runs when there is no current query, and so is not marked. Python wraps no statements.
A tester of this fix found three more with no mark, which were falsely violated before it too: `insertRow`, `COPY`, and a statement after a string that ends in a backslash. We tried no fix in code. The wrapper never sees the SQL of the first two, and in the third a wrong guess at the string's end would change the program's data.
That tester also found [work with no flow marked](auto-commit-with-no-flow-was-unsure.md).

**A mark on the session was built and undone** (`a0678b98`). Java gave a session the setting `rove.wrapped_session` before anything could run there under auto-commit with a past. PostgreSQL never forgets that a setting has existed.
That covered `insertRow`, `COPY`, any text and deferred triggers, except behind a pooler, which would pass the mark to other programs. A tester of that fix found three regressions.

- The mark's query ran whatever the connection was doing. It deadlocked `unwrap` during a `COPY`, blocked `cancelQuery`, and made a failed transaction's `ROLLBACK` throw, in both of two runs.
- One flow's `SELECT 1` marked the session for good. Six of six true violations in later work with no flow became `inconclusive`.
- A statement that was prepared before any past had no comment, and got no mark if it was unwrapped or followed a `BEGIN` that `commit()` ended. Six of six releases were falsely violated.

The JDBC test has a case of each, and expects `COPY` and deferred triggers to fail.
A mark in `application_name` would follow its client through PgBouncer. It lost on paper, since audit triggers and row policies read that name.

**Tests.** `TestAJavaProgramFollowsWhatItCommitsOverJDBC`, `TestATransactionWithinOneTextIsNotMisjudged` and `eachStatementIsMarkedAndNoString`.

# An END within quotes was taken for a commit

**Found by.** A tester of the clients, by reading.

**How it showed.** A transaction wrote `paid` and ran a `DO` block whose tag the library did not know, such as `$fn1$` or `$é$`. Its flow then emitted `shipped` before the commit, and that violation was `satisfied` in Go and Node.js.

**Cause.** Both took only ASCII letters and `_` for a tag, and let any tag close any other. They also knew no `E'\''`, and took `a$b$` for the start of a string. So `END;` in a body counted as a statement.

**Fix.** A tag is as PostgreSQL defines it, and only the same tag closes it. Go's regular expressions can't say that, so it searches for the second tag by hand.

**Wrong guesses.** Java was suspected too, but it already knew tags with digits, as its test now shows. Python reads no SQL.
The first pattern for Node.js overflowed its stack on a string with 8 million doubled quotes, so that repeat has a bound.

**Comments.** All three scanners ended a block comment at its first `*/`, so `SELECT 1 /* /* */ ; END; */` passed for a commit. They now count the depth. They also end a `--` comment at a carriage return, as the server does.

**Bodies with no quotes.** Another tester of the clients showed that the `END` of `BEGIN ATOMIC ...; END` passed for a commit, in 12 of 12 runs in Go and Node.js. Java did the same, and also with a tag such as `$é$`. All three now skip such a body, and Java reads tags as the others do.

**Backslashes.** In a continued `E'...'` string, or under `standard_conforming_strings = off`, a `\'` does not end a string that looks plain. Every such misreading starts at a plain string that seems to end in a backslash. So any end after one in the same text now counts as the first phase of a commit, and the flow is unsure. Both forms were `satisfied`, and are no longer.
The cost is that a true commit in a text such as `SELECT '\'; COMMIT` leaves the flow unsure too. By reading, a token exported before a misread end still misses the transaction's later events.

**What lost, on paper.** We could trust a text of several statements only once the server reports the transaction's end. But lib/pq and PostgreSQL 13 show no such report, so an ordinary `UPDATE ...; COMMIT` would be unsure there.

**Tests.** `TestAnEndWithinQuotesIsNoCommit`, `TestAnEndWithinANestedCommentIsNoCommit`, `TestAnEndThatMayBeWithinAStringIsNoSureCommit`, `TestOnlyAnEndAfterAPlainStringsBackslashIsUnsure`, Java's `TextTest` and `TestOnlyAnEndOutsideQuotesIsACommit`. Two older tests hid a commit from the libraries behind an escaped string, and then behind a nested comment. Now a proxy takes the quotes from a plain string on its way, which no scanner can foresee.

**A comment after `ROLLBACK`.** A later tester found that Go took `ROLLBACK /* retry */ TO SAVEPOINT s` for the transaction's end, as at `4e200e32`, so a release before its payment's commit passed.
Go spared a lone statement the removal of comments. Any text with a comment now has that. `TestACommentHidesNoRestOfAStatement` failed without it.

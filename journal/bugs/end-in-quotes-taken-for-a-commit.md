# An END within quotes was taken for a commit

**Found by.** A tester of the clients, by reading.

**How it showed.** A transaction wrote `paid` and ran a `DO` block whose tag the library did not know, such as `$fn1$` or `$é$`. Its flow then emitted `shipped` before the commit, and that violation was `satisfied` in Go and Node.js.

**Cause.** Both took only ASCII letters and `_` for a tag, and let any tag close any other. They also knew no `E'\''`, and took `a$b$` for the start of a string. So `END;` in a body counted as a statement.

**Fix.** A tag is as PostgreSQL defines it, and only the same tag closes it. Go's regular expressions can't say that, so it searches for the second tag by hand.

**Wrong guesses.** Java was suspected too, but it already knew tags with digits, as its test now shows. Python reads no SQL.
The first pattern for Node.js overflowed its stack on a string with 8 million doubled quotes, so that repeat has a bound.

**Comments.** All three scanners ended a block comment at its first `*/`, so `SELECT 1 /* /* */ ; END; */` passed for a commit. They now count the depth. They also end a `--` comment at a carriage return, as the server does.

**Still open.** By reading, backslashes are read wrongly under `standard_conforming_strings = off`, and in the later lines of an `E'...'` string that is continued with new quotes. Java knows no tag with a letter outside ASCII.

**Tests.** `TestAnEndWithinQuotesIsNoCommit`, `TestAnEndWithinANestedCommentIsNoCommit`, Java's `TextTest` and `TestOnlyAnEndOutsideQuotesIsACommit`. Two older tests hid a commit from the libraries behind an escaped string, and then behind a nested comment. Now a proxy takes the quotes from a plain string on its way, which no scanner can foresee.

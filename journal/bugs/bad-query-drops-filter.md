# A query that could not be read lost its filter

**Found by** a tester of the HTTP interface (intake-10). A semicolon or a stray `%` made the node ignore that parameter, so a damaged cursor began again at the oldest verdict.

**Cause.** `URL.Query` throws the parser's error away.

**Fix.** Every call's query is parsed once before it is routed, and gets 400 with the cause.

**Test.** `TestAQueryThatCannotBeReadIsRefused` got 200 four times without the fix. The tester's script holds.

# A cache gave one caller's past to others

Found by a tester of the clients.

**How it showed.** Behind nginx's cache, 10 of 10 true races were satisfied. After a batch of 250 keys had filled it, 10 of 10 correct flows were inconclusive.

**Cause.** A response repeated its request's token.

**Fix.** A response to a client library has only what the handler added. Other callers may replace their token with the response's, so they still get all. So does a request whose token is lossy, since the handler's own loss could not be told from it.

**Cost.** None.

**Test.** `TestAResponseDoesNotEchoItsCallersPast` and its twin in `clients/node/test/edges.test.ts` failed without the fix.

**Rerun.** Both cases gave the right verdicts.

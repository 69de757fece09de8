# A cache gave one caller's past to others

Found by a tester of the clients.

**How it showed.** Behind nginx's cache, 10 of 10 true races were satisfied. After a batch of 250 keys had filled it, 10 of 10 correct flows were inconclusive.

**Cause.** A response repeated its request's token.

**Fix.** A response to a client library has only what the handler added. Other callers may replace their token with the response's, so they still get all. So does a request whose token is lossy, since the handler's own loss could not be told from it.

**A wrong first fix.** It took every caller to hold what it had sent. A reviewer of the clients showed two that don't: a relay that sends a stored token as the request's header, and the caller of a gateway that emits in a branch, or has no middleware, and copies the response's header. 50 of 50 correct releases were violated, which `160ee38` had satisfied. Now the calling library follows a stored token once it is answered, and puts what it sent back into the response's header, sealed and bounded as the origin would have done. Only callers that do so get the shorter token, and they show that by naming their host. Those 50 are satisfied again.

**Cost.** A caller decodes and encodes one more token for each response. A cache still replays the past of a caller of `160ee38`.

**Test.** `TestAResponseDoesNotEchoItsCallersPast` and its twin in `clients/node/test/edges.test.ts` failed without the fix. `TestACallerFollowsTheStoredTokenThatItSent`, `TestACopiedHeaderHasWhatItsRequestBrought` and their twins failed with the first fix alone.

**Rerun.** Both cases gave the right verdicts.

# A message that a handler's branch imported never reached the response

Found by a tester of the clients.

**How it showed.** 10 of 10 were violated when a Node.js handler imported its messages inside `all()`. Go had the same fault under `Fork`.

**Cause.** Only a flow that was itself imported followed the flows imported under it.

**Fix.** A branch of such a flow does so too, and a join passes that on.

**Cost.** None.

**Test.** `TestAResponseHasTheEventsThatAJoinedBranchImported` and its twin in `clients/node/test/edges.test.ts` failed without the fix.

**Rerun.** All 10 were satisfied.

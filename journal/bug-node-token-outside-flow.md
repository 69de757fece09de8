# Node.js lost events that had no flow

Found by a reviewer of the clients, from a tester's lead.

**How it showed.** A program paid outside any flow and sent `currentToken()`. 10 of 10 releases were violated. Another paid for 30 keys in an awaited function, with no flow, and then forked a flow for each of the first 10. 9 releases were violated.

**Cause.** `currentToken()` was empty outside a flow. In the second case, a trail is kept in the async context, which reaches what a function starts but not the code that awaits it. The fork then has marks only for the process's latest 16 keys.

**Fix.** Outside a flow, `currentToken()` is a mark once any event or reply has had no flow, as `export` is after an event.

**Still open.** The second case. Marking every fork of the process was the earlier way, and one background job then ended all judging in it. Telling the two apart needs a hook on every promise, which was not tried.

**Cost.** `currentToken` belongs to no client, so `onError` does not hear of this mark.

**Test.** The first test of `clients/node/test/no-flow.test.ts` had an empty past without the fix. The second shows the open case.

**Rerun.** The first 10 were inconclusive. The second case is unchanged.

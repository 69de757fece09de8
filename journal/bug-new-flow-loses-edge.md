# Work with no flow forgot what it knew when it started one

Found by a tester of the clients (clients-13).

**How it showed.** 40 of 40 were violated, after an event or a reply with no flow and then `Fork`, `fork()` or nested `all()`.

**Cause.** A new flow began after all replies to no flow, and knew nothing of events outside one. A nested `all()` did not pass its client up.

**Fix.** A flow that is forked from no flow may or may not go on from that work, so it is marked for the keys of the replies that the client keeps. Its token has marks for the latest 16 keys of such replies, and in Node.js of such events. `all()` outside a flow counts as work with no flow.

**Other ways.** Following those replies would pass real races. Marking every key once a reply is pushed out would let a few careless calls end all judging in the process.

**Cost.** After a careless call, forked work is inconclusive for its keys, and its headers are up to 16 keys longer.

**Test.** `TestAForkFromNoFlowMayHaveHeardAReply` had empty pasts without the fix, and four tests in `clients/node/test/edges.test.ts` failed. **Past those bounds the edge is still lost:** `TestAForkFromNoFlowAfterManyReplies` is marked as a known bug. Two older Node.js tests demanded an empty token from such a fork. They now demand it of an imported flow.

**Rerun.** 0 of 40 were violated.

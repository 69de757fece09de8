# Work with no flow forgot what it knew when it started one

Found by a tester of the clients (clients-13).

**How it showed.** 40 of 40 were violated, after an event or a reply with no flow and then `Fork`, `fork()` or nested `all()`.

**Cause.** A new flow began after all replies to no flow, and knew nothing of events outside one. A nested `all()` did not pass its client up.

**Fix.** A flow that is forked from no flow may or may not go on from that work, so it is marked for the keys of the replies that the client keeps. A Bloom filter has the keys of older replies. Its token has marks for up to 16 keys of such replies, and in Node.js of such events. No header can list any number of keys, so past that it marks all keys that the flow has not met, which is reported. `all()` outside a flow counts as work with no flow.

**Other ways.** Following those replies would pass real races. The first fix kept just the last 128 replies and 16 keys, and lost the edge past those. Marking every event of a fork once a reply is pushed out would let a few careless calls end all judging in the process.

**Cost.** After a careless call, forked work is inconclusive for its keys, and its headers are up to 16 keys longer. After careless calls about more keys, its callees are inconclusive for keys that it has not met, and so is the work itself after their replies. Handlers and imported flows are spared. The filter takes up to 2 MiB.

**Test.** `TestAForkFromNoFlowMayHaveHeardAReply` had empty pasts without the fix, and four tests in `clients/node/test/edges.test.ts` failed. `TestAForkFromNoFlowAfterManyReplies`, `TestAForksTokenAfterManyRepliesToNoFlow` and five tests in `bounds.test.ts` failed with the first fix alone. **A loss that names no keys still marks no later fork,** since one stream that is read with no flow would then mark all work for good: `TestAForkFromNoFlowAfterAPartOfAStream` is marked as a known bug. Two older Node.js tests demanded an empty token from such a fork. They now demand it of an imported flow.

**Rerun.** 0 of 40 were violated.

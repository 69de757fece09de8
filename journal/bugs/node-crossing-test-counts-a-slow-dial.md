# A Node.js test of crossings failed when a dial was slow

**Found by** a tester of the Node.js client, who ran two whole suites at once on 2 cores, with all files in parallel, beside three busy loops.

**How it showed.** "order comes back through an error status" failed on Node.js 20 and 26. The order was right, but the caller had reported that its node "did not answer in time".

**Cause.** The test allowed no error at all. It is the first to call `fetch`, and a process that stands still then outlasts the client's first dial. The client rightly reports that and dials again.

**Fix.** These tests allow that one message, and still no other.

**Test.** With a first `fetch` that blocks for 5 s, the test failed before and passes now.

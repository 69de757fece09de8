# A stream's order stayed with the flow that made the call

Found by a tester of the clients (clients-5).

**How it showed.** A stream that was read after `Join` or `all()`, or in a fork, gave 40 false violations of 40.

**Cause.** A fork or a join copied a flow's token, but not its open streams.

**Fix.** A stream is an object that flows share. A flow that joins the caller takes it over. A branch that began while it was open may or may not be its reader, so it is marked for the keys in the trailer. In Node.js, `text()` and the like name their flow, which then gets the edge. A trailer that nobody has read up to adds no order there.

**Other ways.** Giving the trailer to every branch would order those that never read it, and so pass real races.

**Cost.** A Go branch that does read the stream is inconclusive for those keys, unless it is joined first.

**Test.** `TestAStreamReachesTheFlowThatReadsIt` and "a stream that is read ..." in `clients/node/test/edges.test.ts`. Without the fix three Go cases had an empty past, and four Node.js cases failed.

**Rerun.** 0 of 40 were violated.

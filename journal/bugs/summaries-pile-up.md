# Summaries piled up in a flow that heard many messages

Found by a tester of the fixes to the clients. No release has it.

**How it showed.** Three processes each emitted on 300 keys with no flow, and forked a message after each. The flow that took those messages in had a token of 683 kB, and `emit` took 0.37 ms. About 19 such processes would pass the 4 MiB at which a token counts as damaged.

**Cause.** A [summary](new-flow-loses-edge.md) is a clock whose name holds its digests, so each fork's was another clock.

**Fix.** A process's summary only grows at its end. So a join drops each summary with which a longer one begins, which changes no mark.

**Cost.** A join compares its summaries.

**Test.** `TestTheSummariesOfOneProcessDoNotPileUp` and its like in `clients/node/test/no-flow.test.ts` had eight summaries without the fix.

**Rerun.** The token had 19 kB, and `emit` took 0.01 ms.

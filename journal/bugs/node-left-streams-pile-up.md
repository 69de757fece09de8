# Streams that were left early piled up in a Node.js flow

Found by a tester of the clients.

**How it showed.** One flow made 600 calls, and left each stream at its first message. `emit` then took 8.5 ms on Node.js 20, and the heap grew by 13 kB a call.

**Cause.** A flow let go of a stream only when its trailer counted, which never happens once the stream is cancelled. The same held for one that broke, was cancelled unread, or ended with no trailer.

**Fix.** Such a stream becomes a mark in the flow's past, or nothing if it was not read, and is dropped. A flow's only stream stays, so that its next event still reports the cause. That costs nothing.

**Test.** All five tests of `clients/node/test/left-streams.test.ts` went through 20 streams without the fix.

**Rerun.** `emit` took 0.09 ms.

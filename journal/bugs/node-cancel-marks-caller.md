# Cancelling a stream unread marked a Node.js caller

Found by a second tester of the clients.

**How it showed.** A caller needed only the status, and cancelled the body, as undici advises. 10 of 10 correct parcels were inconclusive. Go marks only a stream that was read from.

**Cause.** The client took `bodyUsed` for a read, and a cancel sets it too.

**Fix.** A response whose body is cancelled before any read no longer counts among the stream's readers.

**Cost.** None. A cancel through a reader, from `getReader`, still marks.

**Test.** The two "cancelled unread" tests in `clients/node/test/cancels.test.ts` had marks without the fix.

**Rerun.** 10 of 10 were satisfied.

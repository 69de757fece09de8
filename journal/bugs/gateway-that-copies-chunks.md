# A Node.js gateway that copied a stream made its caller unsure

Found by a tester of the clients. `bb9736ec` had judged it.

**How it showed.** A gateway copied its origin's header, and then each chunk. 10 of 10 correct releases were inconclusive.

**Cause.** The client counts a body only through `text()` and its like, since a stream's end may be seen by a buffer that reads ahead of the program.

**Fix.** If a gateway has copied `Rove-Note`, its own note refers to the origin's with the count of the bytes that it has written. That is what the caller would count behind a plain proxy, and any other length still gives doubt.
Hooking the body's iterator was weighed on paper, and lost, since `Readable.from` reads ahead through it.

A tester suspected that a gateway which decompresses would be misjudged. Its count differs from the origin's, so its reader is only unsure.
But a gateway that had read the whole body and wrote a longer one replaced its true count with the larger, and made its reader unsure for nothing. It now adds no count once its flow has one.

**Cost.** One more reference in such a note.

**Test.** The gateways of `clients/node/test/streams.test.ts`.

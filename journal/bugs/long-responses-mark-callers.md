# Long responses marked callers that got no trailer

Found by the project, which recorded it (R40).

**How it showed.** A response of over 1 MiB in parts marked a caller behind nginx, even if its handler emitted nothing.

**Cause.** Its header has to leave before anybody knows whether the handler will emit.

**Fix.** The usual long responses need no trailer now. A file or a buffer that fills the stated length can tell of no later event, so it goes out whole, with its length. A single large write is held. **A long response that a handler makes in parts still marks such a caller,** and no fix is possible short of holding all of it: with no trailer, the caller gets the same bytes whether or not the handler emitted on the way.

**Cost.** Node.js asks for the size of a piped file of over 1 MiB, synchronously.

**Test.** The cases "behind a proxy" of `TestWholeAnswersAreCarriedOrMarked`: a file, content and a page in rows were marked without the fix. "a huge file or a huge write needs no trailer" in `clients/node/test/edges.test.ts` failed too.

**Rerun.** The row has no script.

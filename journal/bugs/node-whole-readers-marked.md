# Node.js code that had read a whole stream was marked

**Found by** testers of [the fix for partial reads](node-partial-read-takes-trailer.md). `160ee38` judged such code.

**How it showed.** 10 of 10 correct releases were inconclusive in a transform's `flush`, straight after `await pipeTo`, after leaving `map`'s stream at its last item, and after destroying a writer that had taken everything.

**Cause.** A stream counted as read only when its last buffer was empty, for all the code of a flow alike. `map` counted as empty only at its end, and a destroyed writer as never.

**Fix.** A `flush` runs in an async context of its own, in which later buffers don't count (`flush.ts`). Nor do they count in the callbacks of `pipeTo`'s promise. The rest of the flow stays marked.
`map`'s items are counted in and out, and a writer notes whether it has let go of a chunk.

Giving all of `pipeTo` such a context was weighed and dropped. A later stage's work on the first chunk can inherit it, which would hide a race.

**Cost.** On Node.js 20, a process in which such a `flush` has run carries one more `AsyncLocalStorage` through its promises.

**Test.** In `clients/node/test/edges.test.ts`, the five tests "... and not to the rest of its flow" failed without the fix, as did those of `map`'s last item and of a destroyed writer.

**Rerun.** On real processes all 40 were satisfied, on Node.js 20 and 26.

**Still open.** Each of these has a test "known bug: ..." in that file.

- A generator in `compose` after its loop, and code that has awaited something more after `pipeTo`, are marked while later buffers hold some of the stream. Both resume in the async context that they had before, which the reader of those buffers may share. No fix was run.
- A loop over `events.on` is marked if its last line had to wait in the queue, unless the loop is waiting when a `close` option ends it. That queue shows nothing when it is read, and [wrapping `events.on` failed](node-partial-read-takes-trailer.md).

# `events.on` of a stream's data hid a partial read

**Found by** a search after [the fix for pipes that end early](node-pipe-that-ends-early.md), which left it open.

**How it showed.** A caller took a response's first chunk from `events.on(readable, "data")` and released, and the race was satisfied.

**Cause.** The listener of `events.on` counted as a reader, although it only fills a queue.

**Fix.** If such queues are a stream's only listeners, its latest chunk counts once a loop has it. A promise hook during the `emit` shows a loop that was waiting, as it does for lines.
That alone would mark every loop that is slower than its stream. So while a chunk waits, a second hook looks for promises that the queue's `next` settles at once, and compares their values with the chunk.

**Cost.** While the second hook ran, `await Promise.resolve()` took 5 to 23 µs in place of about 0.5, on a busy machine. It ends when the chunk is taken, or after 10 s in which no queue has moved, which [leaked](node-events-on-keeps-left-chunks.md). A loop that reads on after that is marked.
So is one whose last chunk had to wait and is a text, since another queue may hold an equal text.

**Test.** Four tests of `events.on` in `clients/node/test/edges.test.ts` failed without the fix. A "known bug" there shows the marked text.

**Rerun.** On real processes, 15 of 15 readers of a part were satisfied before. With Node.js 20 and 26, all 30 were inconclusive after, and all 60 that read to the end, fast or slowly, were satisfied.

# A Node.js pipe that ended early hid a partial read

**Found by** a tester of [the fix for buffers behind web streams](node-buffers-behind-web-streams.md). A search for the same mistake added the later cases.

**How it showed.** A caller took the first part of a response and released, and the race was satisfied. Its transformer had called `terminate`, or its writer had failed under `preventCancel`.
The same came of a pipe's abort signal, a `Transform` that failed or had given nothing out, a second loop over a body that the first had left, `Readable.from(body.values())` and `once(readable, "data")`.
Two readers of a whole stream were marked: a listener for `data` beside `readline`'s `once("line")`, and on Node.js 26 a `pipeTo` into a transferred writable.

**Cause.** Node's own pipes cancel a source without calling its `cancel`, and a stream that fails empties its queue. Both then looked as if they had been read to their end.
A line that `readline` gave to nobody counted against every other reader of its input. Node.js 26 builds a transferred writable as it does a transform's.

**Fix.** A cancel is now seen at the stream's controller, whoever makes it. A stream whose writable end has failed is not empty, and neither is a `Transform` or a `Readable` that has let go of a chunk.
A failed pipe with `preventCancel` counts until somebody reads on. A dropped line does not count if the input has a reader of the program's own, and a transferred writable is known by its sink.

A first version marked the readers of a `TextDecoderStream`, whose `flush` calls `terminate`. A writable that is already closing now does not count as failed.

**Cost.** A transformer that calls `terminate` at the very last item is marked, as it already was behind a decoder. The pipe cancels the body without the further read that would show its end.

**Test.** In `clients/node/test/edges.test.ts`, eleven tests "... after a part marks its reader" and three tests "a stream carries order to ..." failed without the fix, one of them only on Node.js 26.

**Rerun.** On real processes, with Node.js 20 and 26, 70 of 70 readers of a part were satisfied before, and all were inconclusive after. All 90 that read to the end were satisfied, against 75 before.

**Still open.** Each of these has a test "known bug: ..." in that file.

- The cost above. Reading ahead of the pipe would mend it, but would take a chunk from a program that reads on. It was not tried.
- The queue of `events.on(readable, "data")` hides a partial read. It shows nothing when it is read, and [wrapping `events.on` failed](node-partial-read-takes-trailer.md). The promise hook that serves for lines was not tried here.

# A Node.js transform whose chunks flowed to nobody hid a partial read

**Found by** a tester of [the fix for pipes that end early](node-pipe-that-ends-early.md).

**How it showed.** A caller took one chunk with `once(readable.pipe(new PassThrough()), "data")`, waited and released, and the race was satisfied. The same came of zlib, `split2` and `pipeline`.

**Cause.** Chunks that flowed to nobody did not count in any `Duplex`, since a transform of the program's own may have seen them.

**Fix.** They now count in every stream, unless the program listens for its `end`, `close` or `finish`, or reads the source beside the pipe. The listeners that `pipe` and `pipeline` have added by the first chunk are not the program's.
Two earlier versions still passed behind `pipeline`. The first counted all its listeners as the program's, and the second one that has no name.

**Cost.** Code that awaits a `pipeline` is marked if the last stage had a listener for `data` and lost it. Nothing shows whether anyone waits for a pipeline's callback. The same holds for a `finished` that was called before the first chunk.

**Test.** In `clients/node/test/edges.test.ts`, "a stream that is given to nobody by" a `PassThrough`, a `Transform` and a pipeline failed without the fix.

**Rerun.** On real processes, with Node.js 20 and 26, the tester's case was satisfied 10 times of 10 before, and inconclusive each time after.
Of 3,000 random chains of streams on each, none passed after a partial read, against about 20 before, and no reader of a whole stream got a new mark.

**Still open.** Each has a test "known bug: the reader of a whole stream is marked ...".

- The cost above.
- A `Transform` that has seen every chunk and fails on the last is marked, as it was before. Node.js empties its queue before it destroys it, so it looks like one that dropped chunks. Counting its writes was not tried.

# A Node.js caller followed the trailer of a stream that it had read in part

Found by a tester of the clients.

**How it showed.** A caller read the first line, waited and released. 10 of 10 true races were satisfied.

**Cause.** The trailer counted as soon as undici had it, however much of the body lay unread.

**Fix.** It counts once the body is drained. A cancelled body looks drained, so the ways to cancel one are watched. A pipe that cancels its source is still not seen.

The first version marked a gateway that emits at the last chunk, in `TestCrossingsBetweenLanguages`, since a body closes only at a further read. So a loop over a stream's body now reads one chunk ahead.

A reviewer of the clients then showed that two `pipeThrough` calls, as for server-sent events, have room for the rest of a short body. 10 of 10 races were still satisfied. So the last of such pipes has to be drained too, and those 10 are now inconclusive.

`Readable.fromWeb` and `Readable.from` fill a buffer that a body is not shown. So from its first stream on, the client wraps those two functions for the whole process, and the trailer counts only once that buffer is empty. They return what they did before. Code that took either function off `Readable` sooner is not seen.

A buffer further on, such as `readline`'s, hid the same race: 10 of 10 were satisfied with that, and 10 of 10 behind a `Transform`. So the client follows a `Readable` through `pipe`, and counts the characters that `readline` has read but not handed to its listener or loop. It learns of a new interface from `setPrompt`, which the constructor calls. A `Transform` that nobody reads, such as a hash, is the end of the way.

Go had the same mistake when a body's last lines and its end came in one read. `bufio` and `json.Decoder` ask for more only when they have no whole line left. So if one of them is on the stack, the body gives its last line in a read of its own, and the trailer counts from that one. A program that stops at the last line is still not marked.

A tester of that fix tried 40 ways to read, on 7 kinds of body. None that read everything was marked, but nine hid the race. Two ended in a `Writable` that was still at its first chunk, so the queue of such a writer now counts, unless it is a file, a socket or a response. "A stream that waits for a writer of records ..." failed without that, and those two were then inconclusive on Node.js 20 and 26.

Five more were a `pipeline` that is given the body itself, `compose`, `map` and its like, `Duplex.from` and `Readable.toWeb`. The client now wraps `toWeb` and the operators, whose hidden queue counts as empty at their stream's end. Wrapping `pipeline` would miss every program that has destructured it. So the client traces a source's first chunk to the `write` or `push` that Node's own code gives it to (`handover.ts`). A first version also traced a chunk that the program's own generator had passed on, which would have marked a generator that emits after its loop. All 15 tests "a stream through ..." failed without the fix. On real processes, with Node.js 20 and 26, those five ways were inconclusive after a part, and all 560 readers of a whole body were satisfied.

A web transform's writable end does not show its readable one, so a buffer behind `pipeTo` hid the race too. The client now pairs the two as the writable end is handed out (`transforms.ts`), and `pipeTo` then counts as `pipeThrough` does. Two tests "a stream through pipeTo ..." failed without that. The price is that code which has awaited `pipeTo` is marked while the transform holds some of the body. On real processes 10 of 10 such races were satisfied before and none after, and the readers of a whole body in 8 ways kept their verdicts.

That left `events.on`, `once` and several buffers behind web streams, which [a later fix](node-buffers-behind-web-streams.md) took up. Two attempts failed before it.

We tried wrapping `events.on` to count the lines that its loop takes. A program that imports `on` by name did not get the wrapper. `syncBuiltinESMExports` mended that, and the test was marked, but it also gave the program another library's patch of `fs`, so we took it back.
For `pipeline` we took the transform whose end had been handed out last in that turn. That marked the test too, but it is a guess: a stage that is no `TransformStream` would get an earlier stage's transform, and change how the program iterates that. So we took it back.

**A failed attempt.** We first withheld the trailer from any `Readable` that passes its data on by itself. That marked a gateway which pipes a whole body to its response, and the `readline` case stayed as it was.

**What no library can know.** Two programs read a whole body into an array, and emit. One looks at the first element, and the other at the last. Their calls to the body and to the client are the same, so both get the edge, or else every correct reader is marked. [The promises](../../docs/concepts/promises.md#what-is-not-promised) say so.

**Cost.** A loop holds one more chunk. Code that uses `getReader` is marked until it has read the end. So is code behind `map` or in its callback. `readline`'s text is decoded twice. Once a process has traced a chunk, each stream's `write` and `push` go through a wrapper. A Go stream that ends in several lines reads a stack trace once.

**Test.** Eight tests "... after a part marks its reader" in `clients/node/test/edges.test.ts` failed without the fix, as did "a listener of readline is marked ..." and `TestALineReaderFollowsATrailerOnlyAtTheLastLine`. The tests "a stream carries order to ..." guard the correct readers.

**Rerun.** All 10 were inconclusive. So were 10 that read a part through `Readable.fromWeb`, and all 110 that read a whole body, in 11 ways, were satisfied. With `readline` and a `Transform`, all 20 were inconclusive on Node.js 20 and 26, and 20 that read everything were satisfied. In one run on busy cores 17 part readers were satisfied, whose origin paused for only 40 ms, so that one chunk could hold both lines. With 600 ms none was.

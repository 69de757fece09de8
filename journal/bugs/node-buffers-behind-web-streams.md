# Buffers behind web streams, and `events.on`, hid a partial read

**Found by** testers of [the fix for partial reads](node-partial-read-takes-trailer.md). A comparison of 40 ways to read, made for this fix, added `tee`, `fromWeb` of a writable, and buffers that were attached before the body.

**How it showed.** A caller took the first line, waited and released, while a buffer took the rest. In each of seven ways, 10 of 10 true races were satisfied.

**Cause.** The client looked at a web stream only once a body flowed into it, and by then its reader had often come. It knew a web stream to be empty only by its end, so it ignored those that might stay open.
It took a line for heard as soon as `readline` emitted it, even to nobody or into the queue of `events.on`.

**Fix.** From the first call of `fetcher`, each web transform notes where it leads, and does nothing more until a body reaches it. The ends of compression streams and of `toWeb` and `fromWeb` are paired too.
A stream that may stay open is judged by its queues, which Node keeps under a symbol (`webstate.ts`). A `pipeTo` that fails has cut its source short. A transform that was not paired is never empty.

A line counts only if a listener gets it. For `events.on`, a promise hook runs during that one `emit`, and shows whether the loop was waiting, which means that its queue was empty. A listener that hears the input's end has heard as much as the last line.

**Cost.** Each web transform in the process takes 15 to 45 µs more, whether or not a body reaches it. `pipeTo` of a stream settles a microtask later. If a version of Node hides those queues, their readers are marked.
A loop over `events.on` [is marked](node-whole-readers-marked.md) if its last line had to wait. A reader that cancels a transform at the very moment of its last item is marked, as the reader of a body is.

**Test.** In `clients/node/test/edges.test.ts`, seven tests "... after a part marks its reader" and eleven tests "a stream through ..." failed without the fix. Four of them were known bugs.

**Rerun.** On real processes, with Node.js 20 and 26, all 70 readers of a part were inconclusive, and all 60 readers of the whole were satisfied.

**Still open.** A buffer that was set up before the first call of `fetcher`, or by a function that was taken off its class before then, is not seen. `Duplex.toWeb`'s writable then looks like a program's own writer ("known bug: a pair of streams from before any fetcher ...").
Wrapping at import was weighed and not tried. It would narrow that gap, but reach programs that never fetch.

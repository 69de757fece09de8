# A send on another call's gRPC stream loses its edge

**Found by.** A tester of the clients.

**How it showed.** A handler emitted `paid`, and then sent a message on the open stream of a watcher. The watcher's `released` was `violated`, unmarked, for 20 of 20 keys.

**Cause.** A message carries the flow of its stream. `SendMsg` takes no context, so the library does not learn which flow sends.

**Why the library can't know.** Take two runs in which a handler emits `paid`, and a message then goes out on the watcher's stream while that handler is still at work. In the first, the handler sends it. In the second, a timer of the watcher's own does, so the release races with the payment. The library gets the same calls with the same arguments in the same order. The first needs `satisfied`, and the second `violated`.

Only the calling goroutine differs, and Go shows that only in a stack trace.

**Fix.** A stream trusts the goroutine that opened it, the last that joined its flow, and those that either has started. A message from any other makes the receiver unsure, and that doubt settles.

**Cost.** Each message takes a stack trace until the first stranger has sent. That was 11 µs at a depth of 13 frames, on a busy machine. Reading the runtime's own structure takes nanoseconds, but breaks silently with a new release of Go. A profiler's labels are inherited as we need, but belong to the program.

| other option | why it lost |
|---|---|
| Doubt every message. | Each race that follows a stream would be `unordered`. |
| Doubt the keys that other flows of the process have had. | On a busy server that is the same. |

**What stays.** A handler that passes its message to the stream's own goroutine uses a channel of its own, which no library sees. `client.Join(stream.Context(), ctx)` carries the edge in every case.

**Test.** `TestAHandlerThatSendsOnAnothersStreamKeepsItsEdge`.

# A send on another call's gRPC stream loses its edge

**Found by.** A tester of the clients.

**How it showed.** A handler emitted `paid`, and then sent a message on the open stream of a watcher. The watcher's `released` was `violated`, unmarked, for 20 of 20 keys.

**Cause.** A message carries the flow of its stream. `SendMsg` takes no context, so the library does not learn which flow sends.

**Why the library can't know.** Take two runs in which a handler emits `paid`, and a message then goes out on the watcher's stream while that handler is still at work. In the first, the handler sends it. In the second, a timer of the watcher's own does, so the release races with the payment. The library gets the same calls with the same arguments in the same order. The first needs `satisfied`, and the second `violated`.

Only the calling goroutine differs. Go hides its identity, short of parsing a stack trace at each event and each message, and a flow is a context and not a goroutine. Nor would that decide it: a handler commonly passes its message to the stream's goroutine, or sends within a worker that serves many flows. Marking each message as unsure of all other open handlers' keys would hide the second run's violation, and leave every busy server's streams unsure. We built neither.

**What users do.** `client.Join(stream.Context(), ctx)` before the send carries the edge. The list of crossings now says so.

**Test.** `TestAHandlerThatSendsOnAnothersStreamKeepsItsEdge` checks the join, and is expected to fail without it.

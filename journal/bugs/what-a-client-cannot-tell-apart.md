# Open bugs of the clients, and why they stay

Testers of the clients found some of these, and the clients' authors the others. The README names each one's test. Unless a run is mentioned, the reasoning is on paper.

## Two runs that look the same

| bug | one run | the other | what is the same |
|---|---|---|---|
| A node can't mark what a program loses at `SIGTERM` or at an exit with no I/O. | A program emits on a key, and ends before it sends. | It ends just before that `emit`. | Every byte that any node gets. The key may be any, even one with no monitor, so only marking all keys at each such end would be sound. A node does count the stream in `rove_client_streams_broken_off_total`. |
| A flow follows a Java task, or a Python pool's result, for which it has not waited. | The flow sleeps, and the task happens to end. | It polls a field or a file that the task sets. | Every call of the library and of the pool. A fork for each task would falsely violate the second. In both, the task's event has reached the process first. |
| A continuation of a shared future runs in the completing flow. | Flow A adds the continuation, and B completes the future. | B does both. | The executor's only call, which comes on B's thread. Adding a continuation calls nothing of ours. To doubt both would make every chain of futures unsure. |
| A public host's replaced first response loses its edge. | A proxy answers in place of a handler that has emitted. | A third party answers. | The response's bytes. |
| An old client's upload of stated length loses its edge. | It emits while it writes the body. | It emits on another flow meanwhile. | The request's bytes, and the event's. That library can't be changed. |
| A gRPC message with no place for a token loses its edge. | The handler emits after an outer interceptor's header. | The server has no library. | The bytes up to the trailer. [The ways to add one](last-unmarked-crossings.md) all harm the program. |
| A damaged token or a failed poll with no flow makes later forks unsure. | The fork goes on from that call. | It begins other work. | Both contexts are empty. [Dropping the doubt](failed-poll-leaves-forks-unsure.md) gave a false violation. |
| Drops count twice after a change of node. | The first node counted them, and its answer was lost. | The count never arrived. | All that the client and the second node see, while the first is cut off. |

The first row is about the nodes. [A handler in the library](../last-events-at-sigterm.md) fails in Go and Node.js for other reasons. So does a second process, in a container.

### Attempts at tasks that nobody waits for

Each task got a flow of its own, which its submitter joins on reading the future. In a second form, the submitter is unsure of the task's keys until then. Python ran each program 20 times with a real cluster, and Java ran FlowTest.

| program | now | joined on reading | unsure until then |
|---|---|---|---|
| A race with a task that is never read, in both | It passes. | It shows. | Unsure. |
| `result()` or `wait` in Python, and `get()` in Java | Right. | Right. | Right. |
| Python waits on a queue | Right. | Falsely violated. | Inconclusive. |
| Python truly violates a rule, and reads a task on that key afterwards | Violated. | Violated. | Inconclusive. |
| Java waits by `CompletableFuture.join` or a latch | Right. | The edge is lost unmarked. | Unsure. |

Running Java's continuations in no flow took them out of the completing flow. But it made an ordinary chain unsure, and with a second client the chain lost its edge unmarked.
Each form trades the hidden race for false violations or for doubt in ordinary use, so none was kept.

## Fixes that do more harm

**A cache gives a caller with no library a response that lacks its token.** A tester saw 10 of 10 false violations when such a caller kept only each response's token, and a caller with no token had filled nginx's cache.
`Vary: Rove-Context, Rove-Stream` on every answer to a `GET` was tried in Go. It mended the case, but failed `TestWrappersChangeNothingThatAProgramSees`, and would let no cache share an answer among flows, since each has another token.
No mark in the token can replace `Vary`. The cached request reaches no service, so the caller's next one has the same bytes as that of a caller who began with the `GET` and truly violates the rule. Both could only be `inconclusive`.
A narrower `Vary` was weighed on paper: `Rove-Stream` for a library, and `Rove-Context` for a caller with no token. Each kind would still share its answers, but every answer to a `GET` would change a standard header, which that test forbids.
Such a caller must join the two tokens. A cache that ignores `Vary` is the opposite case, and [never giving a token back](responses-that-suited-only-new-callers.md) caused false violations.
That was run again in Go. `TestACacheThatIgnoresVaryReplaysNoCallersPast` passed, but a caller that keeps only the response's token lost its own payment unmarked, with no cache at all.
The service gets the same request whether or not such a cache stores its answer. It must give the token back in one run, and must not in the other.

**A Python child that was forked in C and cancels alarms outlives `SIGTERM`.** None of the client's code has run in it. Its parent hears of the signal, but could only answer with `SIGKILL`, to an id that may by then be another process's.

**`emit` waits where uWSGI allows no thread.** Its master may never run Python again, so an event that `emit` leaves behind is lost. [A thread there hung the workers](uwsgi-workers-never-send.md).

**`http.MaxBytesReader` can't close the connection.** It asks the writer for a private method of net/http, which no wrapper can have. Watching the body shows only that a handler stopped reading, and closing every such connection would change far more programs.
A narrower watch was built. It closed the connection if the body's last read came from a `MaxBytesReader`, as the stack showed, and filled its buffer. `TestMaxBytesReaderClosesTheConnectionUnderTheMiddleware` passed.
But take a handler that reads two bytes and stops, once with a limit of 1 and once with a limit of 100. In both runs the body saw one read of two bytes, into a buffer of that length and capacity. net/http closes only the first connection, and the watch closed both.
So no wrapper can be exact. This one also hid the type of each body and looked at the stack in each read, and it was undone. A `MaxBytesHandler` outside the middleware has net/http's own writer.

# A Node.js process sends its last events from a thread

**Problem.** The client flushed at `beforeExit`. That revives the event loop, so the program's own listeners run again and may emit again, for ever. The client had to guess whether a round was its own doing,
from idle time, active resources and the source text of listeners. [Three](bugs/node-exit-loses-events.md) [rounds](bugs/node-exit-misses-unseen-work.md) [of fixes](bugs/node-exit-fix-loses-events.md) each lost other programs' events,
and two cases stayed open. `process.exit()` and uncaught errors lost events by design.

| option | result |
|---|---|
| Guess better | No rule can tell a listener that will stop from one that won't. |
| At `exit`, run a child process that sends the events | It needs a file of its own, which a bundler loses, or a second sender. Not built. |
| At `exit`, block, and let a worker thread be only the socket (chosen) | The main thread runs the same `Link` and `Ledger` as always, so retries, notices, notes and sealed tokens need no second implementation. The thread is 12 lines of text. |

`exit` comes exactly once, after all of the program's work, so nothing is guessed. A first trial showed that a worker starts and resolves names while the main thread waits in that listener,
on Node.js 20 and 26, after a natural end, `process.exit()` and an uncaught error. It took 69 to 104 ms.

With a real cluster behind TLS, on a loaded machine, an exit with one event took 104 to 235 ms, and one with 20,000 took 0.5 and 1.1 s. Every event got its verdict. It also worked inside a worker thread.

**Details that mattered.**

- A process that has run out of work waits up to 10 s. One that was told to exit, or has failed, waits 2 s, since its ports are still open and nobody serves them.
- A dial now keeps the process alive until the node's hello. Otherwise a short script could end between the request and the hello, and the node would count a stream with no farewell although nothing was lost.
- The open stream gets its farewell only if all was delivered. So a loss shows at the node.
- An event from a later listener for `exit` is sent within `emit`, since no code runs after that.
- `flush` holds the process with a `MessagePort`, and times itself with `AbortSignal.timeout`. That replaced a look at a timer's private field, by which it had told fake timers from real ones.

**Cost.** Events that were on their way are sent a second time. Under `--permission` with no `--allow-worker` the last events are lost, with a warning and no farewell, where `beforeExit` would have sent them.
The 10 s no longer include a dial that is under way, so an exit with unreachable nodes took 11.5 s, against 10.2 s.

**With no thread.** The exit now writes what is left to the open stream, which needs no callback. With a real cluster, 10 of 10 such programs delivered all, against none before. They still warn, since they can't read an answer.
With no stream open, 0 of 10 did, and that stays open. Node.js has no blocking call to resolve a name or to shake hands.

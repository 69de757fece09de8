# Sending the last events at a SIGTERM that has no handler

**Problem.** The signal ends a process at once, with whatever it has not sent. A library that catches it must not change how the program ends.
This replaces what [pools of processes](pools-of-processes.md) says of the signal. Options with no result were weighed on paper.
[A later fix](bugs/terminated-tasks-and-uvicorn-lost-events.md) covers a pool's running task, and uvicorn with no lifespan.

## Python

| option | finding |
|---|---|
| `signal.signal` | Only the main thread may call it, and the handler waits until that thread leaves C. Libraries that look for the default before they set their own would see ours. |
| The same with `set_wakeup_fd` and a thread | There is one such descriptor, and event loops want it. |
| **`faulthandler.register` on a socket, and a thread** | Any thread can set it, `getsignal` still gives the default, and a program's handler replaces it. |

The thread needs the interpreter, which `sum(range(10**15))` never gives up. So `faulthandler` chains to C's `alarm`, which takes the signal's number for its seconds.
Such a process ends 15 s late, by `SIGALRM`, unless it handles that too. All others end by `SIGTERM`. Their threads run on during the wait, until they emit.
A handler that restores the default and repeats the signal at once, as uvicorn's does, still gives the client no turn. There the lifespan's end does the sending, unless it is off.

A pool's stuck task must end at once, so a worker has all this only between tasks. It now learns of tasks from its own ends of the two queues. Unlike `sys.monitoring`, that works on 3.11, where results no longer wait for a flush.

### No simpler invariant was found

One would be that a process which would have died of the signal dies promptly, and still loses nothing unmarked. No library can keep both in all cases.
Take a process with an unsent event while no node answers, in a container that ends with it. If it dies at once, nothing of it is left, and the nodes get the same bytes as if it had not emitted. So it must wait, or lose.
That does not prove the troubles with alarms and `faulthandler` necessary. They come from having no handler of our own in C, and a compiled extension was not tried. Two other ways were built, and each program was run three times.

| program | a thread of C calls, chained by `makecontext`, in place of the alarm | a second process that does all the sending |
|---|---|---|
| Plain | It ends by the signal, with its events. | The same. |
| Handles `SIGALRM`, and is stuck in C | It ends by the signal after the thread's 2 s, and loses them. | It ends at once, with its events. |
| Gives the signal to `faulthandler` | It ends at once, and loses events that now arrive. | It ends at once, with its events. |
| A child that was forked in C | It has no such thread, and outlives the signal. | It ends at once. |

The second process ends the family, but fails the commonest case. In a PID namespace whose first process ends with the program, as under a container's init, 0 of 10 plain programs delivered their events. With the present guard, 10 of 10 did. Neither way was kept.

## Node.js

| option | finding |
|---|---|
| A signal handle in a worker thread, through `process.binding` | On Node.js 20 it ended a process in `for (;;);` by the signal, for 41 ms and 10 MB at the start. Node.js 26 has no such binding. |
| A listener only while events are unsent | A signal that has been caught is swallowed if the listener goes before the loop's next turn. |
| A listener from the first event on, while there is no other | It was built, and [taken out again](bugs/sigterm-was-swallowed.md): a cancelled script ran on and exited 0. |
| A signal handle in a worker, through `--expose-internals`, which interrupts the main thread by the inspector | On Node.js 26 it served `for (;;);` and `execSync`, 5 of 5 each. But it runs amid other code. It killed 1 of 5 programs whose `once` listener had just been removed, 1 of 5 idle ones lost an event, and 3 of 5 scripts ran their next step. |
| A second process that does the sending | 10 of 10 delivered all, but 0 of 5 in a PID namespace that ends with the program. |
| **No handler, and `emit` itself writes to the open stream** | The kernel sends what a dead process has written. Of 20 programs that got the signal after 5,000 events, all delivered all, against none with the linger of 1 ms. |

So `lingerMs` is now 0 by default. On a busy machine, an `emit` in a burst went from 9 to 18 µs to 20 to 35 µs, and each event has its own frame.
That closes only a part of the window. With no stream yet, 0 of 5 delivered all. So did 0 of 5 with a burst under TLS. An event that a node asks for again is lost too.
A Node.js program should still listen by itself, and call `close`.

## Go

`signal.Notify` turns the default off for the whole process, and nothing tells whether the program has a channel too.
After its flush the library could stop listening and repeat the signal. A program with a handler would then get two, and many take the second for an order to stop at once, as rove's own node does.
If it did not repeat it, a program with no handler would never end. Both programs look the same to the library, so a Go program must still call `Close`.

Both ways were then built, and each program ran 40 times against a real cluster.

| program | no guard | flush and repeat | flush only |
|---|---|---|---|
| No handler | All end by the signal, and none delivers all. | All end by it, and deliver all. | All outlive it. |
| No handler, and returns 1 ms later | All end by the signal. | 22 exit 0. | All exit 0. |
| `Notify` | All shut down in order. | The same. | The same. |
| `Notify`, and a second signal means "now" | All shut down in order. | All are cut short. | All shut down in order. |
| `NotifyContext`, and `stop` as the shutdown begins | All shut down in order. | All are killed. | All shut down in order. |

Counting the program's channels would tell them apart, but the linker refuses a reference to `os/signal.handlers`. Writing within `Emit`, as in Node.js, was not tried.

## Reporting the loss

A node counts each stream that ends with no farewell, and `rove status` says so. It [can't name the keys](bugs/what-a-client-cannot-tell-apart.md), and a process that never reached a node leaves no sign.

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

## Node.js

| option | finding |
|---|---|
| A signal handle in a worker thread, through `process.binding` | On Node.js 20 it ended a process in `for (;;);` by the signal, for 41 ms and 10 MB at the start. Node.js 26 has no such binding. |
| A listener only while events are unsent | A signal that has been caught is swallowed if the listener goes before the loop's next turn. |
| A listener from the first event on, while there is no other | It was built, and [taken out again](bugs/sigterm-was-swallowed.md): a cancelled script ran on and exited 0. |

So a Node.js program must listen by itself, and call `close`.

## Go

`signal.Notify` turns the default off for the whole process, and nothing tells whether the program has a channel too.
After its flush the library could stop listening and repeat the signal. A program with a handler would then get two, and many take the second for an order to stop at once, as rove's own node does.
If it did not repeat it, a program with no handler would never end. Both programs look the same to the library, so a Go program must still call `Close`.

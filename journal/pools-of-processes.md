# Pools of Python processes

## Problem

A pool passed no token, so a task's event missed its submitter's past, and the submitter's next event missed the task's. Both gave false violations.
A forked worker also kept the flow that happened to make the pool grow, and so every later task followed that flow's events.
The end of `with Pool()` sends `SIGTERM` right after the last result, which lost whatever a worker had not yet sent.

This replaces what [the Python client](the-python-client.md) says of a handler for `SIGTERM`. Options with no result below were weighed only on paper.

## Carrying a flow

A subclass of `Pool` would have had to wrap eight methods, their result objects and their callbacks. But every pool pickles its tasks and results.
So `rove.carry` pickles as the task and a token. The result unpickles as the plain value or exception, and gives its token to the flow on the way. `rove.futures` only calls `carry`.

The flow follows a task when its result arrives, and not when the program reads it. That can hide a race, as a thread that shares a flow does, and a branch shows it.
Following at `result()` would have lost the edges of `wait`, of `shutdown`, and of asyncio, which reads the result in another context.

## Doubt when nothing is carried

A worker can tell from its stack that it belongs to a pool. It drops the flow that it has inherited, and any of its work with no token is unsure and reported.
The parent can't see a result come back.

| option | finding |
|---|---|
| Make a process unsure once it has children | A server whose pool only resizes images would be judged no more. |
| One shared word, which any such event sets | One event in a worker of gunicorn would make its master, and all later workers, unsure of all keys. |
| The keys' names in a pipe or a shared ring | A pipe costs a system call in `emit` and fills up. A ring needs atomic writes, which Python lacks. |
| **A shared table of bytes, by the key's hash** | Writers can't undo each other, and only the parent's events on those keys are unsure. Its tokens are unsure of the keys that they don't list. |

The first version used `os.memfd_create`, and four tests failed, since conda-forge's Python lacks it.
Marks are never cleared, so after some 100,000 keys a tenth of the others are needlessly unsure too.

Four slots for each key, as in a Bloom filter, were built and measured with 20,000 other keys. This is the share of those that look marked.

| keys of the children | one slot | four slots |
|---|---|---|
| 100,000 | 9.3% | 0.9% |
| 300,000 | 25% | 21% |
| 1,000,000 | 61% | 91% |

That helps a short job and harms a long one, so it was undone. No table of bounded size is exact, since two sets of keys must leave the same bytes.
Take a key that is in only one of them, and let the parent release it after the child has ended. One run is a true violation, and in the other the child has paid. The parent sees the same in both, so it must be unsure in both.

### How a spawned child gets the table

| option | finding |
|---|---|
| Search the parent's descriptors in `/proc` | This was the way on Linux. It found nothing once the parent had dropped root or closed its descriptors, and the parent then stayed sure. |
| A file that the environment names | It needs no descriptor. But `SIGKILL` leaves it behind, a full disk turns a mark into `SIGBUS`, it must be writable by any user, and every subprocess inherits it. Not built. |
| **Among the settings that multiprocessing pickles for its child** | It was already the way outside Linux, and now passes all ancestors' tables. The parent sees at that moment whether a table can still be passed, and makes a new one if not. A spawned child now imports rove, which its program nearly always does anyway. |

A pool with a loop of its own is still not recognised. A parent could mark its own keys for its children, but a task may also follow a sibling's result.
If siblings' marks counted, the flows with no token of any job on several processes would all become unsure as the table fills.

## SIGTERM

| option | finding |
|---|---|
| A handler in every process | Python runs it only between bytecodes. A task that is stuck in a regular expression would never end, and ending such tasks is what `terminate` is for. |
| A handler only while events are unsent | The same, if the task emits just before it sticks. |
| A thread that kills the process after a while | It needs the interpreter's lock, which the stuck task holds. |
| Blocking the signal, and taking it in a thread | Every subprocess inherits the mask. |
| A flush before each result | Each task that emits waits for a round trip. Python 3.11 does this for carried tasks, since it has nothing better. |
| **A handler only between tasks** | `sys.monitoring` tells when the worker's queue gets a result or gives a task. It replaces nothing, and slows no other code. |

`signal.signal` swallows a signal that comes in its midst, and the pool would then wait for ever. So the kernel's default is restored first, with `PyOS_setsig`.

The new tests found two more losses. A spawned worker that made its client on import was never watched, because it had no parent yet.
And a program's handler that calls `sys.exit`, as the manual advised, cut the last flush short if the signal came during it.

A task that is still running dies as before, and so does any other process with no handler. So does a program in Go or Node.js, where a library's handler would likewise change how it ends. The JVM runs its shutdown hooks on `SIGTERM`, so Java loses nothing.

## Cost

In two runs of 40,000 events with no node, on a busy machine, the median `emit` went from 3.3 to 3.9 µs of CPU, and from 4.8 to 5.9.

## A worker with its own handler

A handler that calls `sys.exit` during multiprocessing's exit code skips the finalizers, and so the last flush. A worker now also flushes in `threading`'s exit hook, and one signal can't cut both short.
On 3.11 with `fork`, 30 runs of `test_a_task_has_sigterm_as_the_program_left_it` gave one loss and one hang before, and neither after.

The hang is still open, and that test also timed out once on 3.14. It may be the race of [a signal just before a wait](bugs/a-pool-that-never-ends.md), but some 4,800 pools without rove all ended on 3.11.

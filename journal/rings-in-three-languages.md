# Rings in Python, Node.js and Java

## Problem

Each of these libraries had its own sender, with batching, retries, stalled keys and failover, and its own tricks for the end of a process.
A signal still lost about half of the events whose emit had just returned, and the tricks harmed the programs that they watched. Ten known issues came from that.

Each now writes [the ring](../docs/reference/ring.md) that Go's library writes. One vector, made by Go's writer, keeps the four files equal byte for byte.

## What each language forced

| language | finding | choice |
|---|---|---|
| Python | Any system call gives up the interpreter, and a busy thread then keeps it for 5 ms. | Records go through a mapping. The bell is a `pwrite` through `ctypes`, which keeps the interpreter. |
| Python | `mmap` duplicates the descriptor, and refuses to map past a file's end. A mapping for each slot would take 500 descriptors. | The file is stretched, mapped whole once, and cut back. Java does the same, since an interrupt closes a channel that is mapping. |
| Python | A handler or a finalizer can emit at any call inside an append. To reserve the place first leaves a hole if that handler ends the process. | A record is built for the present tail, and stored together with the new tail with no call between. If the tail has moved, it is built again. A test interrupts at random calls. |
| Python | A daemon may close all descriptors and reuse their numbers, and the bell would then write into its file. | Each write first reads the ring's salt through the descriptor. |
| Node.js | It has no mapping and no lock. | One `pwrite` for each record, and a listening socket as the sign of life. |
| Java | An interrupt closes a blocking channel, and a writer whose socket has closed counts as dead. | The listener waits in a selector, and the file is a `RandomAccessFile`. |

Notes now enter the ring as each call ends, and the drainer merges them. That deleted their batching three times.

## What stayed, and why

The plan was to delete all that runs at an exit. With a drainer none of it waits. But a program with only a URL must keep working, and on macOS or in a lone container nobody comes after it.

| kept for rings with no drainer | without it |
|---|---|
| Python's wait at `SIGTERM`, its hook in uvicorn, and its thread that outlives a child's threads | Each deploy would lose the last events. The harms of that wait remain there, as one known issue. |
| Python's flush after a pool's task, only where there is neither a file nor that wait | `with Pool()` would lose events outside Linux. |
| A thread that holds a socket for Node.js, in 47 lines | `process.exit()` and emits in listeners for `exit` would wait for the next start, and a pool's blocked worker would send nothing. It replaces a courier and two escorts of 339 lines, since the ordinary pump now drives it. |

So the libraries went from 18,369 lines to 16,574, of which about 960 were this change, and not under the 16,000 that was hoped for. Python did not shrink at all.
The estimate had a pump of 25 lines. With local lines, adoption, rolls, TLS and a return to the first node, a pump and its ring take about 900 in each language.

## What went wrong

- **A new line began behind its writer.** A line that tried the first node again stored its old progress in the header, after the line in use had freed more. Every later line then began there, met a gap, and ended. One run of a test of failover showed it, and four more did not.
  The header now keeps only the furthest progress, and a second line sends `open` only as it takes over.
- **A pool's parent left before it had a line,** since it had no events of its own, and so its workers' rings stayed. It now waits for a line if it sees a dead neighbour.
- **The first guess armed the wait at `SIGTERM` as soon as the pump dialled.** On a busy machine a drainer can take over 100 ms, so the wait now stays off for 2 s in a directory that was made for one.

## The hang under uWSGI is uWSGI's

About one `with Pool()` in 200 used to hang there, and we had blamed the client's farewell. With rings, one run hung after some hundreds of pools, and another ended all 800.
The same program **without rove** hung at its 833rd pool. Its stack showed the cause: uWSGI's handler for `SIGTERM` calls `exit`, the signal had come inside `fork`, and `exit` waited for the lock that `fork` holds.
A pool's workers inherit that handler. The client adds no handler, and these runs can't tell whether it still makes that any likelier.

## Checks

Programs in the three languages emitted violations on new keys for about a minute, and noted each emit that had returned. Five nodes ran, of which two were paused again and again.

| case | programs | events | with no verdict | marks |
|---|---|---|---|---|
| An agent that is killed and paused; 65 of the programs got `SIGTERM` or `SIGKILL` | 128 | 17,734 | 0 | 0 |
| No drainer; 67 got those signals | 100 | 21,973 | 0 | 0 |
| The same agent, and a tmpfs of 400 KiB | 49 | 29,265 | 0 | 0 |

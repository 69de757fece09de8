# Rings in Python, Node.js and Java

## Problem

Each of these libraries had its own sender, with batching, retries, stalled keys and failover, and its own tricks for the end of a process.
A signal still lost about half of the events whose emit had just returned, and the tricks harmed the programs that they watched. Twelve known issues came from that.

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
| A thread that holds a socket for Node.js, in 55 lines | `process.exit()` and emits in listeners for `exit` would wait for the next start, and a pool's blocked worker would send nothing. It replaces a courier and two escorts of 339 lines, since the ordinary pump now drives it. |

So the libraries went from 18,369 lines to 16,574, of which about 930 were this change, and not under the 16,000 that was hoped for. Python did not shrink at all.
The estimate had a pump of 25 lines. With local lines, adoption, rolls, TLS and a return to the first node, a pump and its ring take about 900 in each language.

## Cost

`clients/bench.sh` ran three times at each commit, in turn, on an otherwise idle AMD EPYC machine. Each program had two cores, and each load lasted 10 s. These are medians of the program's whole CPU for an event, in µs.

| events a second | | Python | Node.js | Java |
|---|---|---|---|---|
| 200 | before | 195 | 240 | 285 |
| | drained | 125 | 117 | 80 |
| | no drainer | 197 | 187 | 125 |
| 5,000 | before | 71 | 61 | 43 |
| | drained | 44 | 35 | 20 |
| | no drainer | 73 | 49 | 31 |
| 20,000 | before | 50 | 36 | 20 |
| | drained | 39 | 18 | 12 |
| | no drainer | 46 | 32 | 16 |

The drainer's work has moved to the node, and is not in these figures. The next table has each run's 99.99th percentile of one thread's emits, in µs.
The host kept the machine's cores waiting for over 40 s in the third run before, and in the second run after.

| events a second | | Python | Node.js | Java |
|---|---|---|---|---|
| 5,000 | before | 231, 172, 908 | 1,219, 466, 4,060 | 134, 232, 840 |
| | drained | 311, 500, 295 | 487, 1,801, 548 | 178, 363, 144 |
| | no drainer | 299, 1,185, 205 | 807, 2,938, 447 | 161, 1,597, 127 |
| 20,000 | before | 470, 838, 2,722 | 310, 591, 1,673 | 178, 205, 1,262 |
| | drained | 131, 587, 159 | 816, 1,277, 805 | 125, 198, 212 |
| | no drainer | 251, 1,627, 289 | 803, 1,454, 795 | 157, 659, 175 |

Beside a thread that computes, Python's drained figure was 263, 662 and 327 µs at 5,000 a second. Node.js's tail at 20,000 is near the limit, and higher than in the two calm runs before. We did not find out why.

**Eight Python threads at 20,000 a second missed the aim.** 2% to 7% of their drained emits took over 1 ms, and 20% with no drainer. Before, 9% did in one run, and the other two dropped events.
That load fills the interpreter. A thread that blocks on the client's lock then gets it while it lacks the interpreter, so the next emit blocks too, and the convoy feeds itself.
`emit` and `flow` now yield until the lock is free. On a busy machine at 36,000 a second, 83 and 83 of 144,000 emits took over 1 ms, against 4,555 and 972. That was not measured again on the idle one.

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

# The Python client: one lock, two threads, and doubt for a thread with no flow

## Problem

A Python service needed about 80 lines of glue, and eight of twelve plausible mistakes in such glue gave false violations.
The flows and notes of the Node.js client carry over. What does not is its single thread: Python has threads, asyncio and `fork`, often in one process.

All times are from two cores of a machine whose load was about 100 on 32 cores, so trust the medians more than the tails.

## Waking the sender

The sender waits on sockets. A thread that writes to one, to wake it, gives up the interpreter and must wait to get it back. Each row is 600 lone events, 5 ms apart.

| how `emit` wakes it | median | p99 | p99 beside a thread that computes |
|---|---|---|---|
| It writes to a socket pair | 127 µs | 327 µs | 18,850 µs |
| It releases a lock, and a second thread writes 1 ms later | 83 µs | 208 µs | 168 µs |

The second won. To get the first, set `Bell.ring_soon = Bell.ring`. At 20,000 events a second the median is 7 to 8 µs, also from eight threads, so the aim of 10 µs holds only while events come often.
The 83 µs of a lone event were not taken apart. Cold caches and the wake-up are the likely causes.

These were weighed only on paper:

| option | finding |
|---|---|
| An asyncio loop in the sender's thread | A child shares its parent's epoll set, and a finalizer there could change it. Its resolver also needs new threads, which Python 3.12 refuses at exit. So the sender uses `poll`, and a flush can run the loop in its own thread. |
| A lock for each flow | Questions read flows, and flows write notes, so locks would be taken in both orders. The interpreter runs one thread at a time anyway. The sender holds the one lock for 128 items at a time. |
| Repeats to a second node after 8 ms, as in Go | Left out. A silent node costs a second, and loses nothing. |
| A handler for `SIGTERM` | A process that is stuck in C would no longer end. So that stays the program's choice. |

## Threads inherit no flow

`pool.submit(work)` drops the context, and nothing in the code shows it. By the other clients' rule, the thread's event would lose its caller's edge unmarked.
So once a client has had any flow, work with no flow on any thread but the main one is unsure, and is reported. A handler is also unsure of the keys on which such work emitted while it ran.
Patching `Thread` would have tied a pool's worker to whichever request happened to start it.

## Headers

A header that leaves before its body needs a reference, and the nodes then have to ask. WSGI sends a header only with the first chunk, so the middleware stamps it then.
uvicorn sends it at once, so there the middleware keeps it until the application sends again or yields to the loop. Ordinary answers of Flask and FastAPI then have no reference.
A first draft ended the note before a list that followed `write()` was counted, which left the caller needlessly unsure.

## Exits

uvicorn ends by the signal that stopped it, and the children of `multiprocessing` by `os._exit`. Both skip `atexit`.
So the client also leaves at the lifespan's shutdown, which the middleware answers itself if the application knows none, and in a finalizer of `multiprocessing`.

## Commits

psycopg tells whether a transaction is open with no round trip. A ticket asks before each of its flows' events and tokens, and so notices a commit of the program's own.
The first draft looked only at the block's end, and an event after a `COMMIT` statement was falsely violated. A commit that a new transaction follows at once is still unseen.

## The cipher

The standard library has none, and reaching OpenSSL through `ctypes` depends on how the interpreter was linked. The client's own AES-GCM takes all blocks through each round as one integer, and seals 60 bytes in 120 µs.
It looks up tables, so `cryptography` is used where that is installed.

## What the kit's agents had to allow for

gunicorn drops a handler's `Connection: close`, so a later call waited behind an unfinished handler, with and without wrappers. Its agent turns keep-alive off.

# Small posts bypass net/http

**Problem.** At 33,000 events/s through HTTP a node gets 1,000 posts a second, of about seven events each. It spent 128 µs an event, against
90 through the library, which has a socket read for each event. Counting context switches by stack showed 6,500 sleeps a second in Go's scheduler,
against 1,400. `net/http` starts a goroutine to watch the connection during each request, and each goroutine that is made ready
wakes an idle thread. On this virtual machine we put a sleep at 10 to 25 µs.

| option | result |
|---|---|
| three processors, so that none is idle | 127 µs. The runtime's monitor thread then woke 3,400 times a second. |
| a leaner loop on a goroutine for each connection | Weighed on paper: two sleeps a post, and perhaps half the gain. |
| read posts on the core's poller | Weighed on paper: no sleep, but a stuck core could no longer answer 503 within 5 s, and it would parse as well. |
| **a second poller reads, and the core's goroutine writes the answer** | 86 µs at the same pace of turns. |

**It takes only the common case.** A connection moves over at its third authorised post in a row of at most 32 KiB, so one-off callers,
among them those that half-close after a request, never do. Heads are parsed by `http.ReadRequest`. A body that is bad or has to wait goes through the ordinary handler
on a goroutine. Any other request, or a head that is cut short, takes the connection back to `net/http`, with its TLS session.
The tests send the same bytes down both paths, whole, pipelined and in pieces, and compare the answers and the events.

**A wrong start.** A body that came in two reads waited in the connection's own growing buffer, and five nodes collected 62 times in 5 s at 100,000 events/s.
It now fills a pooled one.

**Shutdown.** The lane's poller first ended with the server's context, and cut off a post that was arriving or waiting. `http.Server.Shutdown` knows
nothing of hijacked connections, so the lane drains its own: an idle one is closed, and any other gets a second for its answer, or else a 503.

**Cost.** About 600 lines.
The [quicker pace](the-slowest-verdicts.md) spent half of the gain.

## After the beat

The goal was then half of `5a0151f3`'s CPU at 33,000 events/s, **and it is missed.** The posts themselves take a seventh of a node's time. Most of the rest is 2,000 iterations a second, each with a sync and nearly four frames.
Only a longer stride makes those fewer. These are single runs on a busy machine, whose waits are long in any case.

| stride, ms | 0.4 | 1 | 2 | 4 |
|---|---|---|---|---|
| nodes' µs an event | 85 | 69 | 57 | 57 |
| a verdict's median, ms | 11 | 12 | 16 | 24 |

A poster in a closed loop loses throughput in proportion to that wait, so the stride stays at 0.4 ms. We looked for a way to tell such posters from the others, and built none.

| sign | why not |
|---|---|
| A connection that stands idle for long has time to spare. | A pool uses its latest connection first, so an open loop's connections are never idle for long either. |
| The next post comes right after an answer. | One round trip over a network hides that. |
| The rate falls when the stride is lengthened for a trial. | A small poster in a closed loop does not show in the node's rate, and the homes would have to try at the same time. |
| A header by which the poster says so. | It would help nobody by default. |

The syncer's bell is now a futex in place of a pipe, which saves two system calls for each sync. Its gain is within the noise.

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

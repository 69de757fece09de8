# Crowds of connections, and stalled uploads

## Descriptors

**Problem.** With a limit of 1,024 descriptors, 1,030 ordinary keep-alive senders ended a node. The store's next open failed, and that counted as a failed disk.

| option | why not, or result |
|---|---|
| a listener that counts connections | A connection changes its descriptor when a poller adopts it or gives it back, so each of those places would have to carry the count. It also knows nothing of the files that are open. |
| stop accepting at the limit | Probes and operators would wait in the kernel's queue, and senders would not move on. |
| **look at the descriptor's number** | Chosen. The kernel gives the lowest free number, so a high one shows that all below are taken. Nothing is counted. |

Callers below half of the limit may stay. Up to five eighths they get one call, so probes and posts get through a crowd. Peers may go up to three quarters, and the rest is for files.
Adoption duplicates a descriptor, which could carry connections upwards one by one, so the ceiling is checked there too.
Pebble's default of 1,000 open tables could have filled that limit alone, and now follows it. If descriptors run out all the same, the store waits for one.

The same 1,030 senders now leave the node running.

## Uploads

**Problem.** 250 uploads that stated 100,000 bytes and stalled made a node answer 429 to every post for 10 s. A body took room for its stated length before any of it came.

A body now gets 16 KiB first, and the rest once it has filled that. This alone only moves the problem to senders that stall later.
So a body that brings less than 1 KiB in 200 ms is also cut off with 429, but only while another sender waits for room. A post waits 400 ms for room, so it outlasts them.
A slow sender on a node with room keeps its 10 s.

With the same 250 uploads beside 10,000 events/s, 13 of 13 trial posts got 200, in 3 to 10 ms.

## Name lookups

A dial had at most 3 s, its lookup included, and a resolver waits 5 s for a dead name server. Peers then never connected. The lookup now has 30 s of its own.
Later dials wait 0.4 s for a fresh answer and then use the last one. With lookups of 3.5 s, the first frame arrived after 3.5 s.

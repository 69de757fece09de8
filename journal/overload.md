# Overload

**Problem.** One benchmark run, on a host that withheld much of its CPU, fell 88 s behind at 150,000 events/s. We first took it for
noise. Five nodes and the load on three cores, offered that rate for 5 s through 1,000 clients, showed a collapse that fed itself.

**What fed it.**

- A node held up to 24 MiB, about 20,000 events. A slow node needed seconds for those, so hosts, homes and clients all sent them again.
- Each turn read as much from each of 200 streams as from each peer, though only peers bring the answers that make room.
- A stream that waited for room was not read, so nobody saw that its client had reconnected. Such streams held 618 MB in one node.
  The first stream code had a limit on that wait, and we had dropped it when streams moved into the budget's queue.
- Homes reported members that were only behind as stalled. They were replaced, and copied to: 84,000 epochs against 7,000.

| one run each | result |
|---|---|
| before | not finished after 170 s; up to 1.1 GB a node |
| streams read 64 KiB a turn and peers 2 MiB; streams dropped after 5 s without room; resending backs off; a member that answers in other shards gets five times as long | one run not finished after 75 s; another 29,000 events/s, p99 34 s, 153 `missing_event`, about 290 MB |
| the same, with 8 MiB of room | 54,000 events/s, p99 10 s, no bad verdict, nothing sent again in the nodes sampled, about 135 MB |

The room mattered most. We did not try it alone.

**Cost.** Events for a stalled shard hold room too. At 33,000 events/s a failover's worth is about 3.4 MiB by arithmetic, and fits. At
100,000/s on five nodes it does not, so other keys then wait for the failover as well. A limit that follows the measured time to an answer
would serve both, and is not built. No test covers the collapse: it needs a starved machine and minutes.

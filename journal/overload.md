# Overload

**Problem.** One benchmark run, on a host that withheld much of its CPU, fell 88 s behind at 150,000 events/s.
Five nodes and the load on three cores, offered that rate for 5 s through 1,000 clients, showed a collapse that fed itself.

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

The room mattered most. We did not try it alone. The last row is commit `ee26265`, and it left p99 and CPU at 33,000 events/s unchanged.

**It was taken back, so the collapse is not fixed.** A repeat of the audit (35 scenarios, on a machine at a load of 44 to 83) and the tests found:

- One body of 50,000 small events is charged more than 8 MiB, so a one-event POST beside it got 429, three times of three.
- The burst scenario dropped 32,861 events, all counted and marked. We did not learn whether the change or the load did that.
- `TestSlowFoldEndsOnABusyKey` failed. Our guess: a slow fold keeps its turn by resending, which now backed off.

Next to try: keep 24 MiB for bodies, limit the *events* in the core by the measured time to an answer, and exempt slow folds from the backoff.

No test covers the collapse. To see it: `taskset -c 0-2 go run ./bench/onemachine client-33k --rate 150000 --duration 4s --warmup 1s`.

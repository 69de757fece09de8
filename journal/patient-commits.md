# Patient commits

**Problem.** On 400 machines a node had 250 events a second, and nothing batched. Each event cost 7 frames and 2.6 syncs. A median node took 0.18 core against an aim of 0.1,
and the machines' tunnels, which ran out of packets, put the p99 to a verdict at 27 to 119 ms. We had written that a tenth of a core was out of reach with shards on every node.
The profile was flat, so that was true of any tuning. But it assumed that every commit is in a hurry, and at least seven in eight have no verdict. If the sender is not waiting either, nobody is.

| option | result |
|---|---|
| [A few holders](real-machines.md#a-few-holders), so that their traffic batches | Built earlier: half the CPU at twice the p99. |
| A longer wait at the sender | [Measured earlier](filling-a-batch.md). It delays verdicts too, since a sender can't tell which event decides one. |
| Keep back the commits that nobody waits for (chosen) | Below. |

## The design

The library already told its node when no `Flush` or `OnAck` was waiting, so that answers could gather. A host now marks a commit as patient if it has no verdict, all its
senders have said that, and its window has room. The home logs it at once, but keeps its entry in the open bundles. Those leave with the next urgent entry of any of that node's shards, or after 30 ms.
Because [the ring](placing-shards.md) gives a node's shards the same few members, they share frames, and the members share syncs.

No rule of durability changes: the event is acknowledged after the same three syncs, only later. A sender that begins to wait, or a further event of that key, makes the host tell the home to hurry.
The first wait was 20 ms. 30 saved a further seventh of the syncs, and after 40 TCP would acknowledge the commit in a packet of its own.

Two smaller changes went with it, and the real machines' figures include them:

- **A quiet node syncs on the thread that has the records** (`poll/pair.go`). That spares two wake-ups a sync. A second goroutine takes the turns meanwhile, so a stuck disk stops nothing.
  We had [weighed that and left it](the-slowest-verdicts.md#low-rates-no-gain), expecting every turn to last as long as a sync.
- **TCP's acknowledgements stay delayed** (`poll/acks.go`). Linux gives that up after one has waited in vain, which between two of 400 nodes is nearly every time.

## Figures

The model, for 400 nodes and 100,000 events/s (`go run ./bench/model -nodes 400 -rate 1e5 -live 8e4 -life 1s -for 1s`, and `-patient 0`):

| | frames an event | syncs | cores a node: median, most | simulated p99, ms |
|---|---|---|---|---|
| none patient | 6.95 | 2.64 | 0.18, 0.43 | 6.8 |
| patient | 3.92 | 0.56 | 0.073, 0.35 | 6.5 |

40 one-core machines at 10,000 events/s, in the order new, new, old, old, new. The last run's subscribers read the whole stream, as the old ones must.

| | p50, ms | p99 | a median node's cores | its whole machine's, with the tunnel |
|---|---|---|---|---|
| third release | 4.7, 4.7 | 8.9, 9.3 | 0.104, 0.103 | 0.38, 0.37 |
| `e907923` | 4.3, 4.5, 4.8 | 7.4, 8.3, 7.8 | 0.048, 0.053, 0.053 | 0.20, 0.22, 0.22 |

The p99.9 was 14 and 17 ms before, and 24, 17 and 12 after. [On 400 machines](real-machines.md#400-machines-again) a median node took 0.08 core.

## What it costs

An event that nobody waits for stays unacknowledged for up to 50 ms longer, so for that much longer it depends on its sender to repeat it if its host or home fails. `Flush` and `Close` end the wait.
HTTP senders always wait, so they gain nothing. A workload in which most events have a verdict gains little.

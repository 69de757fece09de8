# Direct hops, and who holds the shards

Both were measured with `bench/model -life 500ms -for 1s`, on the Kestrel workload, one seed each. The simulated network takes
0.1 to 0.3 ms each way and a sync 0.5 ms on average. Computation takes no time, and CPU comes from guessed prices
(see `thousand-nodes.md`).

## Direct hops against hops through the home

With a hint, a host calls the monitor from its last host. Without (`-no-hints`), it asks the home.

| nodes, events/s | hops | frames an event | bytes | p50 to a verdict | p99 |
|---|---|---|---|---|---|
| 5, 33,000 | 99% direct | 0.99 | 280 | 4.16 ms | 6.94 ms |
| | through the home | 0.99 | 279 | 4.31 ms | 6.90 ms |
| 400, 100,000 | 99% direct | 6.78 | 386 | 3.32 ms | 6.04 ms |
| | through the home | 7.20 | 403 | 3.45 ms | 6.07 ms |

**There is little between them.** Either way a hop begins with one question and one answer. The 0.4 frames saved at 400 nodes are about
one for each hop, which fits the message in which a home tells the last host that its copy is stale. The hint also moves work from homes
to busy hosts: the busiest node sends 10% more frames with it.

We keep direct hops. They cost nothing, they spare the home a read of the state, which the simulator does not price, and they can take a
monitor on before its last commit is synced.

## Shards on every node against a few holders

400 nodes and 100,000 events/s; the other nodes run with `--no-shards`.

| holders | frames an event | bytes | syncs | cores in all | on the busiest node | p50 | p99 | a day's monitors on one home |
|---|---|---|---|---|---|---|---|---|
| 400 | 6.78 | 386 | 2.46 | 30.7 | 0.15 | 3.32 ms | 6.04 ms | 0.6 GB |
| 25 | 4.26 | 353 | 0.29 | 11.7 | 0.27 | 3.67 ms | 6.13 ms | 8.4 GB |
| 5 | 3.13 | 337 | 0.06 | 8.7 | 0.47 | 3.55 ms | 6.10 ms | 42 GB |

A few holders batch their replication and their syncs, so the fleet needs about a third of the CPU, at nearly the same latency.
The price is in failures: one holder of five keeps a fifth of all keys waiting, and a day's data takes 28 minutes to copy, against 25 s.
Every node holds shards by default, since that needs no planning. [On real machines](real-machines.md#a-few-holders) a few holders halved the CPU, and doubled the p99.

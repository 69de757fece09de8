# Sending monitors ahead

**Problem.** A deciding event waited for six peer crossings: the call, the grant, the commit, the entry, its answer and the push. The first two only
fetch a state that could have been there already. In the simulator, the median to a verdict grew by 6.1 ms for each millisecond of one-way delay.

| option | result |
|---|---|
| Carry the state in the token | Not built. `Emit` returns before the fold, and a token has 128 bytes. |
| Hosts learn, and grants carry the last three hosts | This was the plan, and it was not built. Events posted over HTTP have no hint, so their grants come from the leader, which has no trail to pass on. A host would also need a new message to hear whether it guessed right. |
| The shard's leader learns (chosen, `e7b5b56`) | It sees every commit, with its host and its verdicts, however the event came. Its copy leaves one crossing later than a host's would. |
| Ask the last host and the leader together | Not built. Over 98% of calls already find the monitor, so two more frames for each deciding hop would save one crossing for under 2% of them. |
| Spare a refused commit its second round trip | Not built. At most 0.006 commits an event are refused, and the refusal already brings the state. |

## The design

A commit carries two bytes that stand for its last event's type. The leader keeps each monitor's last three hosts, each with the type of the last event there,
in a table of 65,536 trails and 1 MiB. It scores pairs of types: after `paid`, how often did the next verdict come from the host that last folded `scanned`?
It goes by type and not by distance, because an optional step puts the same host two or three places back. That costs 117 ns a commit (`BenchmarkObserve`).

A trial is counted at the commit and a hit at the return, so monitors that never come back count against the pair. A copy is sent once three quarters of the trials are hits.
A copy that reached the right host and was not used costs eight trials, which switches guessing off where events follow each other faster than a copy travels.

The copy is a guess in the same way as any host's state: the version check refuses a commit on a stale one. It is never given to a caller, and it
changes neither `host` nor `hops`. A right guess replaces the call and the grant with the copy and a `Moved`, so it costs no frame.

## Figures

These are simulated, with one seed: `go run ./bench/model -nodes 400 -rate 1e5 -round-trip 2ms -life 2s`, and `-nodes 5 -rate 33000 -for 1s`.
"HTTP" is `-no-hints -patient 0`. Each cell is before / after.

| nodes | workload | hops sent ahead | p50, ms | p99, ms | frames an event | modelled µs an event |
|---|---|---|---|---|---|---|
| 400 | returning | 6.2% | 8.95 / 7.43 | 13.1 / 11.2 | 4.05 / 4.05 | 349 / 350 |
| 400 | HTTP | 6.2% | 9.52 / 7.87 | 12.7 / 12.1 | 7.52 / 7.46 | 754 / 752 |
| 400 | onward | 0 | 8.95 / 8.95 | 12.2 / 12.2 | 4.02 / 4.02 | 347 / 347 |
| 400 | deciding | 0 | 12.2 / 12.2 | 21 / 21 | 7.30 / 7.30 | 644 / 644 |
| 5 | returning | 8.7% | 2.98 / 2.66 | 5.6 / 5.5 | 1.45 / 1.44 | 103 / 102 |
| 5 | HTTP | 8.8% | 3.03 / 2.72 | 5.6 / 5.2 | 1.91 / 1.91 | 124 / 124 |
| 5 | onward | 0 | 3.09 / 3.09 | 5.5 / 5.5 | 1.52 / 1.52 | 105 / 105 |
| 5 | deciding | 0 | 3.06 / 3.06 | 5.5 / 5.5 | 1.95 / 1.95 | 128 / 128 |

The shares include the warm-up, in which leaders are still learning. On 40 nodes the median fell from 6.68 ms to 4.95 with a round trip of 2 ms, and from 12.74 to 9.38 with one of 4.
So the median verdict takes 4.4 peer crossings in place of 6.1. Peer bytes went from 345 an event to 348.

The p99 gains little, since it belongs to the verdicts that no habit predicts. Nothing is gained where monitors decide at new hosts.
On five real nodes, 0.015 to 0.037 hops an event were sent ahead and every verdict was right, but that machine was too busy to show a gain of 0.3 ms.

Random faults seldom form a habit. So the 300 usual seeds were also run with every pair trusted: 6,439 copies were used, and all seeds passed.

## A finding on the way

With a round trip of 2 ms, only 53% of hops on 40 nodes were direct. A host whose commits are all patient had timed none, so it took every call for late.
Timing the calls too brought that to 89%. That change was dropped, because bounding lateness by the node's own replication times gave 99.7%.

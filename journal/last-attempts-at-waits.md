# Last attempts at waits and costs

A review listed ten waits and costs that had had no real attempt. One was [timeouts that came 42 s late](bugs/a-backlog-holds-other-timeouts.md). The others are here, and **none of the changes was kept**.
Real nodes shared three cores with their load on a busy machine, and kept their disks in memory. Each figure is one run.

## A node that is cut off again and again

One of three nodes is away for 400 ms in every 500, and verdicts are 3.3 s late. **The cause is the spacing of repeats.** That node is never declared down, so each commit needs it, and must fit into a gap of 100 ms.
A host repeats after 400 ms or more, and a leader probes after 200 ms, so either can miss gap after gap.

| change | latest verdict, s |
|---|---|
| none | 3.3 |
| A host repeats after 80 ms. | 3.0 |
| It probes a stalled shard every 50 ms. | 3.7 |
| A leader probes after 40 ms, with or without quicker elections. | 2.6 |
| A host repeats and probes after 40 ms, however slow its commits are, and elections are quicker. | 2.4 |
| That, and the leader probes after 40 ms. | **0.43** |

With the host's and the leader's timers at 40 ms the test passes, and none of some 30 short tests of stalls, crowds, overloads and takeovers failed. A real death on full cores gave a p99 of 18.3 s, against 14.4 to 18.7.
We did not keep it, since it repeats ten times as often and no longer slows down as commits do. We had no time to test that on slow links and among hundreds of nodes. One repeat when a silent node is heard again would be cheaper, and was not built.

## Large states while the lead changes

A former leader answered the commit of a large state if both holders had acknowledged it in that ballot by the time it was committed. `TestTakeoversThatOutpaceTheDisksStarveNoLargeState` then passed in 12 of 13 streams.
We did not trace the last. A former ballot is forgotten once it is committed, which may be before the second holder answers.
It adds a way to acknowledge an event, for a wait that only the simulator has shown, so it was not kept. Lookups were not tried.

## Long keys that lost their states

| verdicts that a node reads in a tick | wait of 500 keys, s | most that is read at once, in another test |
|---|---|---|
| as now | 3.5 | under a third |
| four times as much | 2.3 | 43% |
| sixteen times | 0.42 | all |

Both fail `TestManyLongKeysThatLostTheirStatesAreReadInTurn`, which guards against [frozen homes](bugs/many-reborn-keys-freeze-homes.md). The reading would have to leave the loop.

## Large keys after a crash

Copies stopped while states were being logged whole, for at most 8 s, which bounds [an earlier attempt](bugs/crash-stalls-large-keys.md). Hops waited 1.9 to 3.1 s in ten other streams, and 2.4 s in the usual one, against 1.9 s without it. In two more streams the test waited too long even before the crash.

## A death near capacity

This is `bench/onemachine --live 20000 --duration 20s --rate 30000 kill`.

| build | p99, s | shards lacked a copy for, s |
|---|---|---|
| as now | 14.4, 15.8, 18.7 | 30, 30, 34 |
| Leaders trim their logs without regard to absent members. | 10.3, 1.3 | 26, 15 |
| Copies stand aside for 5 s, in place of 30. | 11.5, 11.0 | 11, 11 |

The second row supports [the guess](a-repair-near-capacity.md) that the kept logs are part of the cause. It is no fix, since those logs are a state's second copy until the repair ends.

The third row looked like a gain on both counts, so we ran it among 3 million sleeping monitors, with `bench/soak`. The cells have the p99 of each 14 s after the kill, in seconds.

| events/s | standing aside for 30 s | for 5 s |
|---|---|---|
| 13,000 | 0.5, 0.4, 0.5 | 0.4, 0.7, 0.6 |
| 15,500 | 1.2, 0.9, 3.2, 7.8, 16 | 2.5, 12, 23, 38 |
| 18,000 | 2.6, 12, 20, 26, 31, 38 | 1.3, 5.4, 15, 20 |

So it ends a repair sooner, but can begin a backlog sooner too. We stopped the two longest runs with 30 s before their repairs had ended. Neither limit is right for all loads.

## Memory

A flood was allowed 8 MiB of garbage in place of 36, and the program's pages were let go every 5 s. Among 1.5 million monitors the largest node then took 129 MiB after a kill, against 140, and the p99 was no worse.
That is still over the budget, and it takes away most of the room that [large keys need after a crash](collections-after-a-crash.md), which we did not measure again. In the backlogs above, nodes of the unchanged build took up to 258 MiB.

## A soak that is not flat

The flagged verdicts were read by the node whose id has the highest hash, in place of the oldest, and the program's pages were let go each minute. The soak had 500,000 monitors, `--retain 40s` and five replacements in 225 s.
The CPU for an event went from 329 to 378 µs without the change, and from 340 to 365 with it. Memory stayed at 121 to 123 MiB in both. So short a run can't show whether it helps over hours.

## Stalls that were never explained

We scripted the case that [was left untried](bugs/stall-after-large-restart.md): all of six nodes restart but one that is lost, and the receiver of a copy then pauses, stops hearing or has its disk hang.
In the next 90 simulated seconds, no event of a stored key or of one with dozens of writers waited over 2 s. So nothing was reproduced. The machines that vanished can't be studied on one machine.

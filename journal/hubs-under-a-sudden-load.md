# Hubs under a sudden load

## The problem

The target is 1,000 one-core machines with 1,000 events/s each, where a packet takes 100 µs at each end. [The ferry](ferry.md) had only been modelled with cheap packets, or with a load that grew slowly.
`bench/model -warmup` now stores the parcels' pasts in bulk, and begins the load at once, as `rove load` does. On 144 such nodes, the reader of all verdicts then fell 2.4 s behind and never caught up.

Until homes have learnt which events may wait, all frames are direct, and need several cores. So every run begins with an overload, and what matters is where it goes from there.

All figures are single simulated runs with one reader, every verdict checked, and parcels that live 10 s unless noted. On noisy machines, each is frozen 8% of the time, for 8 ms on average.
They came from a scratch test round `sim.Trial`, which printed frames, hubs, paces and bypasses for each 300 ms. Nearly every cause below was found in that table.

## What each change gained

These are 144 nodes with a skew of 0.6, from 1.5 to 3 s into the load. Each row includes those above it.

| change | p99, ms | on noisy machines |
|---|---|---|
| before | 2,416 | 599 |
| [a node that is behind becomes a hub](bugs/a-full-node-was-no-hub.md) | 626 | 614 |
| a reader's holds are owed no answer, and a bypass takes two doubts | 369 | 265 |
| senders use their own carriers from 24 frames in a round, and not 96 | 120 | 260 |
| they always do, and types are judged from one acceptance to the next | 85 | 269 |
| slow rounds don't keep themselves going | 99 | 279 |
| a node that carries for hubs rests for at most 1 ms | 70 | 263 |

- **Bypasses.** A reader tells homes to keep its verdicts, which they never answer. The router took that for a failed express, so half of the homes went direct to a node that could not take their frames.
- **Both carriers.** A cluster in which all nodes were hubs was less busy than one in which most were. Frames that passed only the hub's carrier were not bounded by the rounds. Now all are, and the special case is gone.
- **Rounds fed themselves.** Among 1,000 nodes, rounds of 24 ms made commits slow, which asked for such rounds. Hosts also took the cluster for a distant one, and left the patient ferry. Nodes were 37% busy, and an event took 500 ms.
- **A reader that was down stayed down.** Among 1,000 it was swamped for the first 200 ms. A node that is down had no row, so its pushes went direct, at ten times what it could take.
  We first guessed at late advice and at lost echoes, and mended both. Only the row ended it, so those two are of unproven use.

Among 400 nodes with a skew of 0.4, a turn as a carrier kept a node a hub. Going by the mean of its frames took the hubs from 88 to 45, and the median from 63 ms to 37. The p99 stayed at 135.

## Spacing the entries

What was left was replication: four frames and three syncs for nearly each verdict. Homes now send at most one batch in 3, 6 or 12 ms, once the median commit takes 8, 11 or 17. Their times coincide, so members share syncs too.
The rival is to have few holders. Cells are frames and syncs an event, computed µs, and the p99 in ms, from
`go run ./bench/model -nodes 100 -shards 400 -rate 100000 -skew 0.4 -life 10s -warmup 1500ms -for 400ms -packet 100us -round-trip 1ms`.

| shape | all hold | 12 hold | all hold, spaced |
|---|---|---|---|
| returning | 1.24, 0.47, 357, 77 | 0.80, 0.06, 225, 81 | 0.81, 0.22, 246, 83 |
| deciding | 1.28, 0.48, 374, 178 | 0.68, 0.07, 209, 76 | 0.83, 0.22, 255, 85 |

**The spaced cell of the first row overstates the gain,** and so does the message of its commit. That run was probably still in the cheaper state of the next section. Settled on the patient ferry, it has 1.24, 0.24, 332, 58.
For deciding events, spacing has most of the gain of few holders, and keeps every disk. The model charges holders nothing for their eightfold commits, which flatters them.
All three columns have the ferry. Without it, each of 12 holders would have about 25,000 frames a second (computed), so few holders can't replace it on such machines.

## A thousand nodes

`go run ./bench/model -nodes 1000 -rate 1e6 -skew 0.4 -life 7s -warmup 1800ms -for 400ms -packet 100us -round-trip 1ms` takes seven minutes and up to 12 GB. Its waits leave out the verdicts that came after those 400 ms, so they are too low.

| | hubs | frames, bytes and computed µs an event | median and p99, ms |
|---|---|---|---|
| **as it is** | 1,000 | 0.59, 1,739, 205 | 162, 282 |
| "Count unawaited commits to hubs toward starting the ferry" | 421 | 1.17, 1,171, 311 | 123, 272 |

Every verdict was right, but **the aim of 200 ms is missed.** Homes start the patient ferry by their deferrable commits, and none to a hub is deferrable, so all nodes were still hubs.
Mending that cost half as much CPU again for the same p99, so it was reverted. A cluster of hubs has long rounds, while a mixed one pays for quick rounds and for direct frames.
We don't know where either settles after more than two seconds. A carrier's 128 packets a round take 13 ms or more, so the next thing to try is smaller rows in three steps.

## What failed

- **A hub that remembered the rate at which it fell behind** ("Make hubs of nodes that fall behind, and restore four fault tests") stayed one for a minute. Among 256 nodes each carrier fell behind in its turn, so all became hubs, with a p99 of 331 ms.
- **Rounds of half the rest** cut the p99 of 48 dear nodes from 101 ms to 80. But 100 real nodes at full speed took 1.31 segments and 129 µs an event, against 0.77 and 118.
- **Sending express frames once** took bytes from 1,397 an event to 787 on 40 real nodes at full speed, and no CPU: 93 µs both ways. One run of 100 nodes on a host that withheld CPU had 99 against 115. A dead carrier would cost 400 ms, so they still go twice.

## What grows with the fleet

Founding does not. With 100, 200 and 400 simulated nodes that join within 20 s, each sent 659, 641 and 561 kB, and the busiest 22, 28 and 32 MB. The page's statistics name at most 32 peers for each node.
Connections do: each host still has one to each holder, since a deciding event goes direct.

Where every event decides on a new machine, 20 nodes sent 681 bytes of messages an event, against 316. Only 110 of those were states. 306 were replication, and 92 pushes.

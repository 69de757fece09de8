# Bystanders in an overload

**Problem.** The aim was that a minute at twice the capacity carries 90% of it, while a bystander's p99 stays under 200 ms. At `f48f3859` five nodes on two cores carried 40 to 78%.
A bystander with 1,000 events/s from 50 processes had a p99 of 2.5 s, and about 300 ms in its typical second.

**Method.** The capacity is 8 s at full speed with 20,000 live parcels, on a new cluster. The flood has 1,000 clients and 80,000 live parcels. Unless stated, figures are single runs on a machine whose other work moved the throughput by a quarter.

## Where the bystander waited

| cause | change | the bystander |
|---|---|---|
| A saturated node asks for up to 100 ms between writes, unless a stream's answers are quick. Nobody's were. | Senders that keep up get 5 ms, while they have under a fifth of the events. | Its median acknowledgement fell from 147 to 95 ms, in a run with other small changes, whose commits were 9 ms shorter. |
| Commits took 70 ms, and up to twice that. | While any node has a bystander, all backed-up hosts aim at 80 ms. The watermarks carry that flag. | In `TestSteadySendersGoAheadOfAFlood` the longest wait fell from between 209 and 238 ms to between 86 and 108, in eight seeds. |
| The queue takes 4 to 6 s to learn who is early. Until then an equal share was 33 events/s, and every sender of the flood had the same savings. | A sender may send its last ten calm seconds' events again, ahead of all. And one whose event has waited 300 ms pays 32 times at once. | Its worst seconds at the onset fell from between 2.7 and 4.6 s to between 0.4 and 1.5 s. With either half alone they were over 2.6 s. |
| Clients take the sudden slowness for a sick node, and go to another, where they have no habit. | Once a backlog has lasted 0.4 s, each write to a bystander says that the node is overloaded. The runs below said so from the start, which would also excuse a node that stutters. | Not measured alone. |

Savings in proportion to a sender's usual rate did nothing. One of the bystander's busy processes waited for a quiet one, was taken for early, and spent 700 events of savings within a second. So a habit is spent at no extra cost.

Streams that have lagged for 2 s get their answers every 200 ms, which also serve as signs of life. Writes to clients had been 5.6% of a profile. We could not tell the gain from the noise.

## Throughput

Six clusters ran side by side on a quiet machine with 32 cores, in two rounds. A third, the first, is left out, since the cold machine was too slow to populate most of its floods in time. The capacity was 38,000 to 45,000 events/s.

| | thousand events/s in the first minute | share of the capacity | bystander's p50; typical p99; p99, in ms |
|---|---|---|---|
| `f48f3859` | 30, 27 | 70, 68% | 134, 152; 282, 323; 2,750, 3,408 |
| without the shorter commits | 29, 30 | 68, 73% | 111, 108; 263, 235; 1,184, 696 |
| with them (chosen) | 25, 24 | 58, 58% | 57, 54; 134, 139; 772, 166 |
| no bystander | 32, 31 | 84, 68% | |
| no bystander, and commits three times as long | 30, 31 | 72, 72% | |
| no overload: full speed on the flood's 80,000 parcels | 33, 33 | 73, 86% | |

- **The 90% is missed.** But a flood alone carries 96% of what the same nodes do at full speed on the same parcels for as long. The rest is the difference between a cluster's first seconds and its first minute with four times the monitors.
  Late in a flood, merges and cold reads had grown by 8% of a profile. Nothing else stood out.
- **Larger limits gain nothing.** We had guessed 20%, from [the earlier table](overload.md#throughput-against-delay). The design is in "Lengthen commits in an overload with no bystander".
- **The shorter commits cost a sixth** on nodes with 0.4 core, since frames for an event rise from 0.12 to 0.25. In the simulator, which charges by the byte, they cost nothing. Nodes whose commits are under 80 ms anyway lose nothing.
  So the cost falls only on an overload beside a sender that was steady for 2 s before it. A run at full speed has none.

## Open

- A bystander with only a few calm seconds behind it still waited up to 1.9 s, for the flood's first 12 s.
- A sender that starts during an overload goes ahead of the backlog, but gets no shorter commits.
- Two short floods through HTTP carried 40 to 82%, and their bystanders had a p99 of 169 and 250 ms. We did not run the old code beside them, nor more than five nodes.

# A slow shard and a sender's backlog

**Problem.** `TestAnEventInASendersBacklogIsNotMissing` failed in half of the random streams. We had first lengthened two of its limits from 3 s, and then taken away its slow link
("Free two scripts from the moment at which a kept event or a timeout comes" and "Give the test of a backlog slow commits in place of a slow link"). That hid two faults of the host.
The link and the limits are back, and the case with slow commits now has the same limits.

A trace of the host showed this chain:

1. A second after its last late round, the cluster no longer counted as crowded. The limit then got room for a burst, and went from 361 places to 1,335.
2. The backlog filled those at once, so the shard was silent for about half a second and counted as stalled.
3. The limiter added a few places, to find shards that work. Parked events take none, so those stayed free, and the node read all 20,000 remaining events.
4. Events that a node has read hold their shard's deadlines, here for over 3 s. And with its queue empty, the node stopped saying that senders were held back.

## Choice

**For the first second of a stall, backlogs are taken in for that shard no faster than the host commits events, with a lead of 2,048** (`host/stalls.go`).
If the shard was only slow, what was parked thus takes about as long to work off as the silence lasted. If it has really stalled, a backlog of which half or more is healthy never waits.
Other senders pass by their tags, as in any overload. The price is that a healthy key can wait a second longer behind a backlog that is mostly stalled.

**A full limit gets no room for bursts while senders are held back.** It grows by an eighth in a round, and by leaps only if commits are prompt.

| | streams that fail over the slow link | most keys at the host at once, in samples |
|---|---|---|
| before | 4 of 8 | 20,179 |
| with the first rule | 4 of 80 | 3,754 |
| with both | 0 of 80 | 2,071, and under 900 in the other 79 |

In the one of those four that we traced, the limit leapt twice in 2 s. We did not try the second rule alone, since any other silence would still draw the whole backlog in.

Two other designs lost on paper. To wait 2 s for every silent shard in an overload would let a real stall take all places for as long.
And a fixed bound on parked events would stop the healthy keys of a busy node within moments of any stall.

## Where a flood's capacity goes

Five nodes on two cores were offered twice their capacity for 60 s, as in [Bystanders](bystanders.md). Eight such clusters shared 32 cores, and half had the two rules.
A first round is left out, since seven of its eight floods ended early. The profiles are of one node, from second 30 to 55.

| | alone | beside a bystander |
|---|---|---|
| thousand events/s before these rules | 25.6 | 20.1, 18.8, 19.3 |
| and with them | 27.6 | 19.3, 19.4, 19.1 |
| the bystander's p99 to a verdict before, in ms | | 200, 233, 183 |
| and with them | | 190, 216, 206 |
| its p99 to an acknowledgement before | | 226, 250, 202 |
| and with them | | 215, 219, 315 |
| CPU for an event, in µs | 69 to 71 | 92 to 97 |
| frames for an event | 0.11 to 0.12 | 0.27 to 0.29 |
| system calls, in the profile | 15 to 16% | 21 to 23% |
| merges, checkpoints and cold reads | 12 to 23% | 11 to 19% |

- The two rules change nothing here that we can tell from the noise.
- **A bystander costs 27%,** or 25 µs for an event. About 10 of those are system calls, since shorter commits take two and a half times the frames. We did not find the other 15, and guess that they too are the cost of smaller batches.
- **The 90% is still missed.** The shares were 76 to 92% beside a bystander, and about 115% alone. They are no gain over the earlier 58%: the 8 s that measure the capacity gave only 22,000 to 25,000 events/s, less than a flood alone.

We found no simple fix. The next thing to try is to keep the flood's large batches, and let a bystander's commits pass them at each node.

## Open

- A shard that is silent for over a second after it counts as stalled still draws a whole backlog in. That is how the healthy keys behind it are reached.
- Where commits are neither prompt nor late, as between distant nodes, a bulk load's limit now grows more slowly. We did not measure that.

This supersedes the last open point of [A host keeps an event until it commits](refusing-only-at-admission.md).

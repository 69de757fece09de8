# Migrating monitors against a collector

**Problem.** The design moves a monitor to its events. The usual design moves events to a fixed home for their key.
Migration is only worth its protocol if it wins something that can be measured. The aim was half the collector's
peer bytes on the Kestrel workload.

**Result.** On the Kestrel workload migration sends 49% of the best collector's bytes, and its bytes don't depend on event size. It loses on bytes below about 260 B.
The collector is about 2 ms quicker to a verdict, and takes less CPU at full speed.

## With bundles

The figures further down had rove at 57%, and showed that a third of an `Append` was what its neighbours share. We had thought that shrinking it meant changing the journal's records.
It did not: a turn's entries for one node now travel as a bundle, with one answer, and the member turns them back into the plain messages that it journals.

At `b7d7b44`, on 16 cores of a nearly idle machine, 33,000 events/s for 5 s each. Each cell is rove, copy-events and copy-states.

| event | run | peer bytes an event | p50, ms | p99, ms | nodes' µs an event |
|---|---|---|---|---|---|
| 200 B | 3 | 254, 321, **203** | 3.2, 1.3, 1.4 | 5.6, 3.3, 3.3 | 114, 121, 124 |
| 600 B | 3 | 255, 1,043, 525 | 3.0, 1.3, 1.2 | 5.6, 4.2, 2.9 | 113, 120, 119 |
| 2 KB | 3 | 256, 3,565, 1,646 | 3.2, 1.8, 2.0 | 5.7, 5.2, 4.1 | 111, 133, 142 |
| 600 B | 1 | 298, 1,066, 547 | 3.8, 1.9, 1.7 | 7.4, 4.3, 4.6 | 137, 144, 136 |
| 600 B | 10 | 201, 1,012, 495 | 3.8, 1.9, 1.7 | 7.0, 4.2, 4.7 | 127, 133, 126 |
| 600 B | 50 | 167, 993, 478 | 3.4, 1.7, 1.6 | 8.2, 4.4, 4.7 | 112, 127, 121 |
| 600 B, full speed, twice | 3 | 221, 1,025, 508 | | | 15.9, 13.8, 10.4 and 11.7, 14.0, 10.0 |

An earlier run on a busy machine had the same bytes within 4%. One of rove's rows had a p99 of 932 ms there, and two of the collector's 46. We did not find out why.
With runs of 1, or small events, the aim of half is still missed. The rest of this page is from before bundles.

## The baseline

`bench/collector` has rove's HTTP interface, trace log, transport, store and monitor. It acknowledges after two synced
disks and publishes after three, and a test with a stuck disk holds it to that. There are two ways to make the second copy:

- **copy-events**: the home passes raw events to its backup, which folds them too. This is what a replicated log does.
- **copy-states**: the home passes on only the changed end of the state, as rove does. This is the strongest collector
  that we could think of. Comparing with the first alone would flatter migration.

The collector has no failover, versions, epochs, timeouts, retention or resumable verdict streams, and its witness stores
only verdicts. So some of rove's extra cost below buys those things, not migration, and these runs don't separate the two.

## Figures

Commit 5d19718. Five nodes and the load shared six cores of a virtual machine that other work loaded heavily. One run of 3 or 4 s each,
20,000 live parcels, the binary stream, every verdict checked. Bytes repeat to within a few percent. CPU and latency do not.
`go run ./bench/collector` repeats the comparison, and `--rate 0` does so at full speed.

Peer bytes an event, at 33,000 events/s:

| event | run of scans | hops an event | rove | copy-events | copy-states | rove as a share of each |
|---|---|---|---|---|---|---|
| 200 B | 3 | 0.36 | 294 | 317 | 194 | 93%, **152%** |
| 600 B | 3 | 0.36 | 296 | 1,030 | 516 | 29%, 57% |
| 2 KB | 3 | 0.36 | 292 | 3,551 | 1,638 | 8%, 18% |
| 600 B | 1 | 0.53 | 338 | 1,055 | 536 | 32%, 63% |
| 600 B | 10 | 0.17 | 242 | 1,003 | 486 | 24%, 50% |
| 600 B | 50 | 0.04 | 209 | 983 | 469 | 21%, 45% |

At full speed, where messages share more frames, the 600 B row is 269, 1,038 and 505: 26% and 53%.

Time to verdict at 33,000 events/s (p50 / p99, ms). The first of each pair is from a quieter sitting, a few commits earlier, with the throttle that is described below.

| event | run | rove | copy-events | copy-states |
|---|---|---|---|---|
| 200 B | 3 | 3.6 / 22, 3.9 / 15 | 1.2 / 12, 2.0 / 6 | 1.6 / 13, 3.5 / 10 |
| 600 B | 3 | 2.9 / 7, 3.4 / 9 | 2.5 / 7, 8.2 / 26 | 1.2 / 3, 3.6 / 13 |
| 2 KB | 3 | 2.8 / 62, 5.2 / 20 | 3.0 / 8, 4.7 / 33 | 3.1 / 13, 4.2 / 13 |
| 600 B | 1 | 2.6 / 6, 4.8 / 15 | 3.4 / 11, 7.9 / 24 | 2.2 / 8, 8.5 / 48 |
| 600 B | 10 | 3.2 / 54, 4.6 / 14 | 1.7 / 5, 5.3 / 18 | 2.2 / 6, 6.6 / 19 |
| 600 B | 50 | 2.9 / 27, 4.2 / 12 | 3.5 / 9, 7.2 / 24 | 2.8 / 11, 4.8 / 17 |

The nodes' CPU at full speed, in µs an event. In brackets is commit 3f9602a, before any tuning, on four cores and in another sitting.

| event | run | rove | copy-events | copy-states |
|---|---|---|---|---|
| 200 B | 3 | 17.0 (22.3) | 15.9 (10.7) | 12.4 (10.0) |
| 600 B | 3 | 16.2 (23.4) | 24.3 (15.3) | 15.4 (11.4) |
| 2 KB | 3 | 40.0 (25.3) | 67.1 (23.3) | 36.9 (14.3) |
| 600 B | 50 | 17.0 (16.9) | 19.2 (12.6) | 12.6 (8.8) |

At 33,000 events/s all three used 70 to 100 µs an event, which says little more than that each filled the cores it had.

## Where the bytes go

A throwaway build counted each message that left a node, on the 600 B workload with runs of 3. In bytes an event:

| message | for each event | all | keys | versions | state | verdicts | the rest |
|---|---|---|---|---|---|---|---|
| `Append`, to backup and witness | 1.95 | 136 | 25 | 16 | 26 | 21 | 49 |
| `Commit` | 0.78 | 53 | 10 | 13 | 10 | 8 | 12 |
| `Grant` | 0.35 | 39 | 5 | 3 | 29 | | 3 |
| `Ack` | 1.96 | 15 | | | | | 15 |
| `Done` | 0.78 | 11 | | 6 | | | 5 |
| `Page`, to the subscriber's node | 0.08 | 11 | 1 | | | 8 | 2 |
| `Call`, `Summon`, `Moved` and others | 0.40 | 8 | 5 | | | | 3 |
| frames' headers, and control | | 21 | | | | | 21 |
| all | | 294 | 46 | 37 | 64 | 37 | 109 |

A hop is 16% of the bytes, and replication 51%. State is only 22%. Of `Append`'s rest, 17 bytes are the stored header (host, hops, two times), and
most of the others are routes, indexes and lengths, since an `Append` nearly always holds one entry.

Half of copy-states is 258 bytes, so 38 must go. On paper, a number in place of the entity's name in each key saves about 21, and
versions of four bytes 19, though those would collide sooner. Verdicts with their text left out, to be worded by the reader, would save up to about 25.
None was built: an `Append` is also the journal's record, so each changes the released disk and peer formats.

## Where migration loses

- **Latency.** A collector needs one message to the home before the copies are made. A hop first fetches the monitor, and
  then commits to the home. Before tuning, rove's median was the worst in every row, at 9 to 23 ms against 4 to 20. In the quieter sitting it is now
  level with copy-states or up to 2 ms behind. In the other, the machine's load decided the order.
- **CPU.** 5% to 37% more than copy-states, where it was twice as much. Part of that is the collector's getting dearer, and we did not find out
  whether the machine or the code that it shares with rove did that. From 600 B on, rove is cheaper than copy-events.
- **Small events.** The lines cross at about 330 B against copy-states, and just under 200 B against copy-events.
- **The aim of half the bytes** is met against copy-events (29%) and missed against copy-states (57%). It would take
  events of about 700 B.

What it wins is the network for large events, and that attributes which no rule compares never leave their machine.
With five nodes a fifth of a collector's events are already at home; with hundreds almost none are, so its first copy
would grow by a quarter. That is arithmetic, and was not measured.

## A wrong guess: long runs

Runs of 50 scans at one depot cut hops ninefold, and were expected to cut bytes nearly as much. They cut them by
under a third. Scans come seconds apart, so each is still its own commit to home, backup and witness, and the commit is most of
the cost. Only when a run arrives together (`--scan-gap 1us`, measured at commit 789b2cc) is it folded into one commit:

| run | rove | copy-states |
|---|---|---|
| 3 | 246 | 514 |
| 10 | 132 | 484 |
| 50 | 56 | 459 |

So to send fewer bytes on the Kestrel workload, shrink the commit, not the hop.

## What failed

Some early copy-states runs died at once on a change that didn't fit the stored state. Numbering the rounds showed round 4
arriving before round 3: two nodes had dialled each other at the same moment, and the transport orders frames only within
one connection. The collector has no recovery, so it now connects from one end before it serves.

The first repeat after tuning had rove at half the collectors' CPU, which was too good. The HTTP interface had learnt to wait until the core
starts its events, and the collector never said so. It was held to 1,024 events a node, and took 30 to 49 µs for an event of 200 B. It now starts them at once.

`bench/collector` is no longer in the tree. Commit `528fe4b7` has it.

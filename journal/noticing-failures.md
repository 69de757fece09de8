# Noticing a failure in under a second, at any size

## Problem

Keys must wait less than a second after any one node fails, the leader included. A busy cluster must have
no failovers, and 1,000 idle nodes must cost little.

## Options

- **The leader pings everyone every 100 ms.** 10,000 pings a second at 1,000 nodes, on paper. Kept up to 32 nodes.
- **Slow pings, and probes when a home reports a stalled member.** Weighed on paper. Nobody reports a paused home.
- **Slow pings (200 a second in all), and a ring** in which each node sends a beat to the next every 125 ms.
  Chosen above 32 nodes. The leader probes both the accused and the accuser, which also finds a node that
  has gone deaf. Beats carry the view's index, so they repair a lost change too.

Only an answer to a ping counts as life, as it proves both directions. Elections run on our own timers, in
turns 40 ms apart; the library's timer cannot be seeded, so only leaders are ever ticked.

## Figures

Simulated time until every node has the new view, worst of three faults each at 3, 5 and 40 nodes, with
under 1 ms of delay and 2 ms to sync:

| Fault | Leader | Other node |
|---|---|---|
| Kill, with broken connections | 270 ms | 150 ms |
| Power loss, pause, cut, one-way cut | 730 ms | 610 ms |
| Stuck disk | 660 ms | 640 ms |

At 1,000 nodes a paused leader took 680 ms, with 413 bytes sent for each node. An idle node there sends
about 7.5 messages and 210 bytes a second.

## What went wrong

- A leader that hears nothing can still send. It took a healthy node for dead and proposed that, and its
  successor committed the entry. I had counted on it stepping down first (440 ms), but a probe ends after
  240 ms. The scripted one-way cuts passed, since they had no probe. I saw the race while checking which tests
  fail without the extra wait for many late nodes, then reproduced it. A leader now gives up on
  nobody unless it has heard a majority in the last 200 ms.
- A stalled disk first meant eviction at once. Nodes on one machine share a disk and stall together, so
  stalls now wait 100 ms and count among the late nodes. Found by reading; a test now stalls all disks.
- At a round trip of 120 ms, a lost leader was not replaced. Each voter stood again after 100 to 300 ms, and a pre-vote and a vote take two
  round trips. Random faults on a slow network found it. A voter now doubles its wait after four campaigns, and again after eight. With five simulated
  nodes and 12 seeds, the median time to a new leader is unchanged at 2 and 60 ms. It is 2.6 s at 120 ms, 3.2 s at 200 and 4.1 s at 300, where it was about 30 s, our limit.

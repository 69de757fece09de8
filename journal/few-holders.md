# Few holders

## The problem

A host's messages share a frame only if they go to the same home, and entries share a sync only at the same keeper. Among 100 nodes that all hold shards, almost none did. With ten holders the same load took a third less CPU ([one beat](beat.md)).
An operator could choose that with `--no-shards`, but the default gave every node a share. [An earlier attempt](ferry.md#the-rival-few-holders) gave seats to one node in eight, and was taken out because nothing told whether those had the room.

## The invariant

**A node that keeps tables never becomes a reserve.** So the choice moves no data off a node, an upgraded cluster stays as it is, and a wrong guess can only end in more holders, which is the old layout.
A random test of joins, deaths and returns checks it, with and without zones. A third of the simulator's random runs have reserves from the sixth node on.

## The options

**What a reserve is.**

- *A node with `--no-shards --stays`, as the view has it.* Some sixty places read `Holds`, among them backups, recoveries and the rule by which two last nodes publish alone. Each would have had to know that the node can still take shards.
- *A node that is avoided.* Placement already gave slow nodes and small disks only the seats that no other could take. **Chosen.** After a death a reserve is at once a spare, and zones still come first. Only five places had to tell the two kinds apart, such as the search for slow nodes, to which a node with no entries always seems quick.

**How many.** Twelve, or one in eight. A holder then serves the events of eight nodes. Nodes with `--no-shards` each count for one more, so a cluster whose operator has chosen keeps all its holders.

**When to add more.** A rate of events would have been easy to simulate, but an event costs between 10 and 100 µs, by the rate and the rules. So it goes by CPU: the median holder's share of its cores, less the median reserve's, since all are hosts.
The plain share would have made all nodes holders just at full speed, where few holders gain most. The limit is 15%, from which ten times the load still fits, because batches grow with it.
Data counts by the time to copy a node, which the view had already. Queues of events don't count, since one flooded host would then undo the choice for good.

**Shrinking.** A holder is never retired. One that dies is replaced only if the size or the last burden calls for it.

## What is not done

All nodes count as equally strong, and the oldest are taken for the most lasting. A small or old machine that is a poor choice is found only when it is slow or short of room. A load that is bound by the disks and has little data adds no holder.

## The ferry stays

With few holders, frames might have been full enough without [forwarding](ferry.md). `bench/model` says no, for 400 nodes, 50 holders, 256 shards and 100,000 events a second:

| An event | Frames | Syncs | Iterations | Modelled CPU |
|---|---|---|---|---|
| With the ferry | 1.32 | 0.07 | 1.82 | 114 µs |
| Without | 2.80 | 0.04 | 1.68 | 154 µs |

The 99th percentile of verdict time is about 49 ms both ways. The ferry's turns are not aligned with the beat, which may cost up to 8 of the 114 µs.

# Backing up a running cluster

## The problem

The manual's backup killed every node, and its restore needed the same nodes again. Nobody would do that every night.

## Options

All but the last were weighed on paper.

| option | finding |
|---|---|
| Each node links its files at a checkpoint | It is the cheapest for the nodes. But the copies lie on every machine, are three times the data, and restore only to the same nodes. Their moments differ too, so a shard's members could have moved between two of them. |
| One cut through all shards | No commit spans shards, and a restore marks every key anyway. It would buy nothing for a pause of all leaders. |
| A member with no vote that follows every shard | It gives a newer copy, but needs a node as large as the cluster. |
| **Each leader's tables, after a barrier** | Chosen. It is the stream that already fills a new keeper, so it needs no new reader, and yields to events in the same way. |

The command asks one node over HTTP, which asks the leader for 64 KiB at a time. So it needs no address but that one, and a slow reader holds back only its own snapshot.

The view is stored twice. The later one has every version of the rules that a copied monitor can name. The connectors' places come from the earlier one, since a later place could lie past events that a shard's copy lacks.
A backup fails if a shard was reset between the two.

## Restoring at another size

A prepared disk has tables, the view, and no name. The founding drops the old nodes, lets the planner place every shard as in a new cluster, and makes a node with its copy the home of a reset.
We first meant to let the members compare their disks, as after `rove recover`. On paper that loses a shard if its only copy's node crashes in those seconds, since the others would go on blank. The home of a reset is awaited instead.

A node that is not to keep a shard would offer its copy to the leader, monitor by monitor, as it does with any tables from before a reset. The view therefore says which epochs are the backup's, and those are only older copies.

## What the simulator found

`TestRandomDisasters` takes half of its backups in this way, and prepares a random number of disks in one to three parts.

- **Empty seeds joined a node that the backup lacked,** since that called them first. They then waited for its dead voters. A disk that has never been admitted now moves to marked ones.
- **Such a node was taken back before it had fetched the new state,** again and again, in 2 of 300 seeds. A node with no state now leaves a living cluster only for one with a leader.

## Measured

Three nodes had 10 million monitors with open deadlines, a core each, and 0.9 GB of tables each. `rove load --workload sleeping --filled --rate 3000` and the backup shared those cores, on a machine whose other work was at the lowest priority and filled every core.
Calm runs of 20 s alternated with runs during the first 20 s of a backup. No verdict was wrong or missing.

| run | calm p99, ms | during a backup | the backup took, s |
|---|---|---|---|
| 1 | 23.7 | 21.2 | 89 |
| 2 | 19.3 | 32.3 | 101 |
| 3 | 14.8 | 29.3 | 113 |

So the p99 stayed within twice the calm one, in the third run only just. The backup had 0.69 GB. Preparing a third of it took 20 s and 125 MB.

**The first restore was far too slow.** After 193 s only 268 of 1,024 shards served. A third of each core went to marking the monitors of the shards that were ready, and a quarter to merging what that wrote, while the copies gave way to both.
A reset shard serves nobody until it has a second holder. So a node now begins no walk of a reset shard while it sends or takes such a copy. All shards then served within 42 s. A key that gets an event or a lookup is marked at once either way.

With the whole backup on all three disks, which took 55 s to prepare, nothing was copied, and all shards served within 3 s of the start.

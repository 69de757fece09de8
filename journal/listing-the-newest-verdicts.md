# Listing the newest verdicts

## The problem

A home kept its last 4,096 alarms in memory, and its counts since it started. After failovers, listing the violations among 15 million ended parcels had not finished in 20 s,
`rove rules` counted 27 violations where 75 were stored, and the page showed 10 to 12 of the newest 20. Verdicts had no time, so shards could not be merged.

## Options

| option | why not, or why |
|---|---|
| An index record for each verdict, written when its entry is applied. | One more write for each verdict on every member, and a separate pass for old stores. Not built. |
| An index of only the verdicts that are not satisfied. | It gives no counts, and a rule that is seldom satisfied needs a full scan. Not built. |
| **One log entry for each 128 batches, with the totals and each rule's first and last index.** | Chosen. A verdict costs the home one addition in memory. A store of format 1 is indexed by the same code that a new home uses for the last few batches. |

The records lie in the table of batches, so copies needed no change. Each batch begins with a stamp of the rules' version, cluster time and wall time.
The list is ordered by cluster time, so a machine with a wrong clock can't bury other verdicts.

A list first asks every shard for its counts and the time of its newest match, and then asks for verdicts only where the list could still gain some. It commits nothing, since the page asks all the time.

## Figures

Five nodes and 1,024 shards on one busy machine. `fd5eef8` stored 2 million verdicts, one in 1,000 a violation, and the new program added a million. Each time is the median of five calls.

| the newest 100 of | after the upgrade | at 3 million | 3 s after a node was killed |
|---|---|---|---|
| the violations | 174 ms | 27 ms | 28 ms |
| a rule with 5 to 8 verdicts | 39 ms | 4 ms | 4 ms |
| all verdicts | 42 ms | 21 ms | 20 ms |

The slowest call took 3 s, right after the million. The old store was indexed within 1.5 s of the start, and the counts were exact.
Listing all 2,005 violations after a restart took 1.4 s with `fd5eef8`, and 0.3 s with the index. While the killed node's shards were being copied it took 4.7 s.
An earlier run scanned all batches after the last block and asked 100 shards at once, and had 57, 7 and 43 ms at 3 million. The machine's load differed between the runs.
The cost to the main job was not measured by itself.

## What went wrong

The first version cut a batch to the number of verdicts that its shard was asked for, and lost the rest of it. Comparing with a full read in the simulator found that.

The page used to follow the stream and keep a window of it. Asking for the list every 1.5 s is simpler, costs the same at any rate, and is right after a reload. A search by key now sees only the newest 1,000.

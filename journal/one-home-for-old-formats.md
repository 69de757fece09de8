# One home for old formats

It supersedes [where-old-formats-live](where-old-formats-live.md).

## The problem

The live code read five formats. The tables had Pebble as a fifth family of runs, which over a dozen places in `cold` had to mind. A replica and the control group
decoded format 1 as they loaded, and `replication` exported five methods for that alone. The review counted 22 bugs in 582 such lines of `protocol`, and the log was about to be rewritten.

## The invariant

*After a power cut, either the old release finds its files unchanged, or this one finds the whole new store. Once the old one is given up, it never comes back.*

`TestAPowerCutAtAnyPointLosesNothing` migrates disks that the releases wrote, on the disk that drops unsynced writes. It cuts the power before random writes, and again in the starts that follow.
A run makes about 260 cuts, over a quarter of them after the switch. It passed at once, which is the design's merit: no step runs on a store that counts.

## Where the new store is built

| option | finding |
|---|---|
| In place and in the background, as before | The shortest pause, and no second copy. But every reader must know both forms, which is the problem. |
| In place, before the start | On paper: each step needs its own argument about crashes, and the node could no longer wait with the old release's disk intact. |
| Beside `store/`, and swap the two | On paper: between two renames there is no `store/`, and an old binary would found an empty one. |
| In `store/next/`, and restart the node after the switch | `rove recover` ends the wait and then needs the node, so its call would have to outlive a restart. |
| **In `store/next/`, run from there, and move the files up at the next start** | Chosen. The switch is one rename of `FORMAT`, to a text that every release refuses. |

Files of rows never change, so the two stores share them by hard links. A step gets the tables and the WAL's records. After the steps a checkpoint is made, and the records are appended anew.
So a later step that changes only records copies no table.

Format 1's records were messages, whose effect depended on the log. The step follows each log's indexes and epochs, and writes the records that have the same effect. We had guessed that this needed the replicas' private fields. It needs none.

## Figures

`bb9736ec` stored 10 million monitors on five nodes, each with two events, a verdict and an open deadline. That is 0.8 GB and 17 million rows a node. All nodes were killed and started, and the time ran until 300 new keys were acknowledged.
The five shared 12 cores with other work, at a load average of 90 to 130, so these times are long ones. The two builds ran alternately.

| from `bb9736ec` | pause | CPU of a node by then | its peak memory |
|---|---|---|---|
| before: Pebble is merged in the background | 7.7, 6.4, 2.9 s | 1.5 to 4.2 s | 168 to 244 MB |
| now | 30.8, 19.4, 13.7 s | 8.5 to 11.7 s | 156 to 191 MB |

So the pause is three to five times as long, and within the minute that was the aim. It grows with a node's rows, at about 2 million a second of one core, and was not made parallel.
The same data in format 5 served after 1.5 s, since nothing is migrated. Nodes that were killed at 38% served again with `bb9736ec`.

We wrote 130 disks with the five releases under load, kills, pauses, emptied disks and a recovery. `rove salvage` printed the same bytes for each with the old readers and the new. Six of them held no monitor.
They have every record of format 1 but `States`, whose conversion of two lines no test reaches. One disk of each release is kept for `TestSalvageReadsADiskOfEveryRelease`.

### Room

The check first asked for twice the store, which was a guess. A store that `bb9736ec` had filled with 1.2 million keys had 159 MiB of tables and 41 of WAL and hot entries. Its new tables took 136 MiB, and the new store 177 in all.
So the check now counts Pebble's files once, and asks that store for 241 MiB in place of 400. Less than one copy would mean deleting Pebble's files on the way, and then the old release could not have its disk back.

## What it deleted

| lines of Go without tests | added | deleted |
|---|---|---|
| the migration, of which 995 are the new package | 1,163 | 756 |
| values that the first release rounded | 25 | 245 |

**The tree gained about 190 lines, where the review had guessed that it would lose 800.** A reader that moves must also write, and may borrow no type, so it grows. The staging is new besides.

## What can't be a step

A step must be a function of one disk. These are not:

- **Monitors' states.** An entry keeps so many bytes of a state and appends the rest. A witness has such entries without the state, so it can't convert them, and a converted holder could not apply them.
  Parsing a state needs its compiled rules too. And `5a0151f3` still appends to states of the first format, and copies them to a new node during a rolling upgrade.
  So short digests, folders and former digests stay in `engine/monitor`. Dropping them would let a changed event pass as a repeat, or a repeat count as a conflict.
- **The first three releases' drop filters.** They hash keys in another way, and the keys that have no monitor yet are unknown.
- **Two kinds of record of formats 2 and 3,** for copies and for tables set aside. Their effect depends on the tables, so a step would need a second copy of the whole replay. They take 25 lines in `replica`.

Verdicts, headers and cursors with missing fields stay readable as well.

### The filters

| option | finding |
|---|---|
| **Keep the keeper, and each node's copy** | Chosen in the end. It is about 300 lines, for clients that nodes no longer serve. |
| Let such a filter claim every key | It is safe, but marks a whole entity for weeks, with no way back. |
| One in a view stays there. A node refuses a disk whose shards name one. | Built as `08a87dd8`, and taken back. It saved 293 lines, but a disk that a release had stored no longer opened. |
| Convert it to a split filter | Impossible: the two forms hash keys differently, and the keys are not stored. |
| Move it from shard 0 back to the view | On paper: a leader of format 5 would move it to the shards again during a rolling upgrade, and each home would have to wait for the move. That is the keeper's logic once more. |

We had taken a refusal with advice for a way of opening. But an operator may have only a backup, or no old binary, and `rove end-filter` lets the filter's keys pass.
No test objected, because no fixture had an unsplit filter in its shards. The fixture `bb9736ec-in-5a0151f3` has one, and `TestEveryFixtureOpens` wants its two keys marked and no others.

### Rounded values

We first deleted the ranges that decide some conditions on them, which saved 220 lines. Every such condition was then `rule_error`, unless it asked whether two strings are equal.
That is never wrong, but a key that the last release judged was no longer judged, so the ranges are back. They can't be a step, since they depend on the rules and on each new event.

One thing stays simpler. Two lists or objects that were both abridged are never taken to differ, since one may be rounded and the other exact. The releases knew that only of clusters that had run format 2, and passed that down from the view.

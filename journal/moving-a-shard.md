# A shard moves as a snapshot that its receiver pulls

It supersedes the ring of six places in [older-copies](older-copies.md), and what [yielding-to-live-traffic](yielding-to-live-traffic.md) says of copies.

## The problem

A repair or a move went at 5 to 22 MB/s, and verdicts waited up to 12 s meanwhile. The leader's loop read each row, and the receiver's loop put it in the WAL and the cache.
A chunk had to be taken at exactly the index where it was read, so none of that could leave the loops. The aim was 200 MB/s, with the p99 within twice the calm one.

The disk of the test machine writes and syncs 1.7 GB/s, so the roofline is the processor's. Reading, merging and writing rows again ran at 184 MB/s for one stream, in `BenchmarkTransfer` on Pebble. A few streams should do.

## Options

The hard part is the entries that commit while a snapshot travels.

| option | finding |
|---|---|
| Lay the snapshot under the tables in use | On paper: a change to a large state needs the state before it, and a replay after a crash would find a later one. |
| Replace the tables in one step, and apply the entries again | On paper: the loop stands still for as long as a busy shard's backlog takes. |
| Fill other tables, and let a checkpoint switch to them | On paper: every few copies would force a checkpoint of the whole cache. |
| Send the store's own files | On paper: a file has rows of many shards, and a witness wants no states. |
| **Fill other tables, apply the entries to them in steps, and switch with one record** | Chosen. |

That needed room for further tables, and their 16-bit numbers had run out. With 24 bits a shard has 249 places. So the sixth copy that is set aside is no longer merged row by row. One for which no place is left still is.

Imported rows are durable at once, and a deletion only at the next checkpoint. So a place that was emptied takes no copy until two checkpoints have ended, or a replay would delete the new rows.

The receiver asks for every byte, which bounds what a new node gets from a thousand leaders. The snapshot is committed data, so it outlasts elections. A restart of either end begins that shard again, where the old copy went on.
A witness that becomes a holder now gets the verdicts again too. A huge key that hops wait for is still sent ahead into the tables in use, and then again with its shard.

## Figures

Five nodes shared a quiet machine with 32 cores, and took 4,000 events/s. One with 454 MB in its store, WAL included, was killed. The others sent 778 MB of rows, and about 900 in the two slow runs, in which other moves had begun.
Each line is one run unless it says otherwise, and all verdicts were right. The calm p99 was 3 to 4 ms. These runs came before the last two changes below.

| | copy, s | each second's p99, ms |
|---|---|---|
| eight lanes, two runs | 2.4 | 31 to 39 |
| the same, with no gathering of reports | 2.5 | 33 to 39 |
| one lane | 2.9 | 19 to 21 |
| at most 40 MB/s to a node | 7.1 | 13 to 27 |
| at most 15 MB/s | 20.6 | 8 to 16, after 25 in the first second |

So the speed is about 190 MB/s of the store, or 320 MB/s of rows, and **the p99 misses its aim**. We had guessed that it would follow the speed, but at an eighth of that it was still three times the calm one ("Try fixed rates for copies").
Reading and storing the copies took a quarter of the CPU time. Merges took 34%, the collector 12%, and changes of the view 6%, which ran on the loop.

| change | why | what it gained alone |
|---|---|---|
| Frames of about 64 KiB | Larger ones outgrew the buffers that are used again. | The encoder's garbage fell from 14% of all to under 3%. |
| Reports of finished copies wait 100 ms | Each view is planned and saved whole. | Nothing that the table shows. |
| They wait until none has come for 100 ms, and up to 2 s | Each change also begins epochs, whose reports make further ones. | Not measured on a quiet machine. |
| The copies' files join one run | Merges rewrote the small ones. | A test's 100 copies are written once. Not measured on a quiet machine, and merges still took 24% on a busy one. |
| A sender slows down while its entries take twice as long as before | Nodes may have no cores to spare. | On four busy cores the copy took 0.8 and 1.9 s, against 0.7 and 0.9, with no clear change in the p99. It was reverted ("Slow copies while entries are answered more slowly than before"). |

A copy has a fixed cost of up to three files and their syncs. On four busy cores, a node with about 90 MB took 4 to 5.5 s with 1,024 shards, and under 1 s with 128. The p99 was about 200 ms in the first case.
Small copies could share a batch. That was not built, since a node with gigabytes has no small ones.

## Wrong turns

- An idle shard's copy took up to a second more. Its receiver waited to hear that the snapshot's last entry was committed, which the snapshot itself proves.
- The first draft of joining runs moved the older copies in front of the checkpoints that had changed their rows since. That was seen by reading, and a model test now mixes the two.

## The checks

The simulator's disk makes half of an import's rows durable before the rest, and refuses an import into tables that a crash would fill.
`TestRandomCrashesAtEachStageOfACopy` cuts the power, takes checkpoints and changes the lead during copies. It finds three planted bugs: a copy that skips the later entries, one that is used before it is stored, and one in a place that was just emptied.

## What is left

`TestACrashLeavesRoomForTheHopsOfLargeKeys` still fails. Its longest wait is 2.9 s, where it was 6.1.

# Fewer bytes kept and written

## Problem

A parcel took 790 bytes over all copies, and an event wrote 3,000. The targets were 350 and 1,500.

## What is kept

A parcel of `rove load` has two states of 287 bytes, a witness's row of 44, and three copies of 236 bytes of verdicts. By an estimate from its fields, a state has about 120 bytes that no coding can spare:
78 of them are the 48-bit digests of 13 events, and 8 its random version. That puts the floor near 310 bytes, so 350 needs a nearly perfect code.

These are the 140,000 rows of one node, with 64 shards, in bytes a parcel over all copies. They include the index of blocks, and no filters.

| blocks of 4 KiB | monitors | verdicts | sum | packing, MB/s | unpacking a block, µs |
|---|---|---|---|---|---|
| not compressed | 578 | 703 | 1,281 | | |
| S2 | 485 | 292 | 777 | 460-610 | 2-3 |
| zstd, fastest | 463 | 238 | 701 | 90-120 | 8 |
| S2 with a dictionary | 420 | 247 | 667 | 290-500 | 4 |
| S2's better mode with a dictionary | 355 | 179 | 534 | 160-240 | 5 |
| **the same, without short stretches in the dictionary** | 355 | 171 | 526 | 110-250 | 5-6 |
| zstd, default, with a dictionary | 347 | 151 | 498 | 35-67 | 12-14 |
| zstd, better, with a dictionary and blocks of 16 KiB | 327 | 121 | 448 | 44-55 | 32-41 |

zstd saves another 5% for over twice the time of each lookup, or 15% for seven times. **The target is missed.** What is left is the digests, and three bytes for each reference to the dictionary.

A dictionary does what coded messages and numbered sources would, with no change to what the engine stores, so we built neither. On paper they would save a further 100 bytes, mostly of verdicts.
Numbers for sources would also need a replicated table for each shard, which grows with every restart of a service and must be erased too.

Only a merge of at least 16 MiB and an eighth of its family makes a dictionary, and only if a trial saves a tenth. It samples 256 blocks, and twice as many gained nothing.

The first dictionary broke the promise of erasure in two ways. It was sampled from a merge's inputs, deleted rows included. And a file that no deletion touched was kept, with text from its neighbours' rows.
Samples now come from the merged rows, and a file with a dictionary is never kept. So an erasure rewrites the large runs even on an idle node.

## What is written

**The trace log** wrote 590 bytes an event. S2 left 15% of that in bundles of 32 KiB and 13% in 256 KiB, at 2,400 MB/s. zstd left 9 to 11%, at 360 to 560 MB/s, which would add 4% to the CPU of an event at full speed.
We took S2 and 64 KiB. The attributes of `rove load` are mostly constant, so real events will gain less.

**Hot files.** A checkpoint kept three quarters of the cache, and wrote those 11 MB again to make room for 4. Among sleeping monitors hardly any of it is used again.
Now it keeps 2 MiB, and six times what was used again of the older entries. With 3 million monitors, that change alone gave:

| bytes written an event | before | after |
|---|---|---|
| filling | 2,595 | 1,178 |
| random keys at full speed | 6,112 | 2,452 |

That version took each shard's saved fields, which are written just before every checkpoint, for a reason to keep half of the cache. Young entries now count only for themselves.
Together with the index by due time, which came in between, full speed then wrote 1,467 bytes with 4 million monitors and 1,377 with 20 million.

With 33,000 events of parcels a second, five nodes now wrote 674 bytes an event, of which 92 were trace. That also has the gain of a loop that rests, and so syncs the WAL less often.
Their tables took 675 bytes for each of 231,000 parcels, and 515 after an erasure, when the dictionaries had reached all rows. A tenth of those parcels had not ended.

At 3,000 events a second an event still writes 7,000 to 12,000 bytes, warm or cold, since each sync of the WAL writes a block of 4 KiB.

## Coded messages and numbered sources, measured

"Try coded messages and numbered sources on a node's rows" rewrote one node's parcels offline, and the next commit reverts it. A source became two bytes, and each fixed phrase one.
These are bytes for a parcel over all copies, as monitors + verdicts. The table of sources is not counted, nor are filters or the index's rows.

| | S2 | S2 with a dictionary, as stored | and Huffman codes | zstd with the dictionary |
|---|---|---|---|---|
| as they are | 489 + 282 | 361 + 167 = 528 | 513 | 495 |
| coded messages | 489 + 248 | 360 + 149 = 509 | 494 | 475 |
| numbered sources | 321 + 144 | 319 + 126 = 445 | 417 | 406 |
| both | 321 + 115 | 319 + 103 = 422 | 394 | 388 |
| as they are, if each process has had 144 names | 495 + 287 | 447 + 243 = 690 | 646 | 604 |

So even both, with a coder that is twice as slow, miss 350. The digests and versions alone take 180. Neither was built: a fifth less disk would need a replicated table of sources that is erased with its users.
The last row is a warning. A day of processes that restart every ten minutes outgrows the dictionary, so the short runs above flatter it. That row mixes the names at random, which is too hard on verdicts, since those lie in the order of time.

# The commit path

## The problem

At full speed the host, the home, applying, prefetching and frames took 14 of an event's 25 µs. The plan was to send commits in their stored form, in sections by kind, with no waiter for each, and to have hosts keep no small states. The goal was 2.5 times less CPU, and 5,000 fewer lines.
**Both goals were missed.** The messages between hosts and homes are as they were, so this work needs no stop of all nodes.

## How it was measured

The machine was shared, so times moved by a third between runs. These figures are therefore `perf` samples of the whole node, divided by those of parsing and tracing, which did not change. Each is from one or two runs of `onemachine stream-full`.

| Variant | The node | Note |
|---|---|---|
| The start | 18.4 to 18.5 | host 2.5, home 2.7 to 2.8 |
| Hosts always ask | 19.8 | 10% more bytes, and 0.85 questions an event in place of 0.5 |
| No `Moved` | 18.2 | 40% more events folded twice |
| 256 shards in place of 1,024 | 15.6 | |
| The same, with one lane | 14.8 | |
| 256 shards, the first two changes below, and rounds in the log | 13.6 | |

Always asking costs 6% here, where the prototype had it at 0.2 µs. Dropping `Moved` gains nothing that can be told from noise. So hosts keep their states, and verdict time and hot keys were not measured for either.

## What was changed

- **The host** fills a commit in place, and prefetches for its acknowledgements inside their loop. Its share fell from 2.44 to 2.20.
- **The home** looks a monitor up once for a commit, and finds it in the tail by a tag. That took about a fifth off its share.
- **A hot key.** Every event was hashed again as earlier releases did, to find repeats from before an upgrade. That was 11% of the node. Now only an event whose digest can differ is (`Event.Irregular`).
- **Endless keys.** A large monitor is loaded into the memory of its last state. A run of 8 s allocated 1.8 GB in place of 4.1.

One acknowledgement for a batch, as a bitmap, would have saved 0.4% less its own cost, and was not kept.

## On a quiet machine

Five nodes on 32 cores, three alternate runs. The first two rows are of the host's and the home's changes. The others are of the later ones, with `codec.Reader.Long` and one prefetch for each seat (`27fbc0c1`).

| Load | Before | After |
|---|---|---|
| `stream-full`, µs an event | 29.0, 31.2, 29.1 | 28.4, 27.9, 28.0 |
| `client-full`, µs an event | 47.3, 47.4, 47.0 | 47.6, 46.2, 45.5 |
| A hot key with 50 writers, CPU seconds | 5.0, 5.3, 4.6 | 4.7, 4.9, 4.7 |
| Endless keys, µs an event | 40, 40, 42 | 43, 38, 38 |
| The same, thousand events in 5 s | 639, 852, 603 | 504, 610, 633 |
| Filling and waking a million sleeping monitors, CPU seconds | 44.7, 43.4, 42.7 | 47.5, 45.4, 46.1 |
| The same, p99 to a verdict in ms | 13, 13, 13 | 16, 20, 17 |

So the gain at full speed is 2 to 4%, and the hot key and endless keys show none beyond the noise. **Sleeping monitors were 6% dearer in every run**, and the cause is not known. [Later runs](a-flat-profile.md#the-sleeping-monitors-6) did not repeat that. Wide forks and 3,000 rules were not compared.

## What is left

The profile is flat. The codec has 7%, `memmove` 3.5% and prefetching 3.4%, and the rest is in smaller pieces. Fewer shards gained more than any change to this code, since each round then touches less memory.
Sections by kind, commits in their stored form, commits without waiters and a lazy index by due time were not built, so nothing here says what they would gain. All of the index is 3% of a node, which bounds the last.

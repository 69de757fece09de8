# Cheaper cold rows

It adds to [cold-rows-in-runs](cold-rows-in-runs.md) and [compressing-parcels](compressing-parcels.md).

## The problem

Among 2 million monitors, a third of the nodes' CPU went on the cold store. [The table of a death at the peak](a-backlog-that-costs-nothing.md#where-the-time-goes) has the shares.
A lookup took 9 µs, of which 5 unpacked a block of 4 KiB for one row of 200 bytes, and 2 read it. Its floor is a read from the page cache and a search, or about 2.5 µs.
Meanwhile the rows were rewritten every few seconds, and each time compressed as if they would stay for a week.

## The rule

**Compress hard only what will last.** A run is *brief* if batches bring its weight to its family within two minutes. So brief runs are bounded by the flow, and not by the size of the tables. Erasures and copies are never brief.

Five clusters ran side by side on 32 virtual cores, each with four for its nodes and two for the load, as `bench/soak --node-cores 4 --post 25 --duration 25s fill full full full`.
Each row adds to the one before, and has the means of three runs.

| brief runs | thousand events/s | the tables at the end, GB |
|---|---|---|
| as all others | 46.2, 48.4, 53.5 | 2.3, 2.5, 2.7 |
| have no dictionary | 45.5, 49.2, 54.0 | 2.3, 2.6, 2.2 |
| are stored as they are unless S2 saves a third | 46.7, 50.5, 54.4 | 2.6, 3.0, 2.4 |
| **have blocks of 2 KiB for monitors** | 50.0, 54.3, 55.7 | 2.8, 3.4, 2.5 |
| have blocks of 1 KiB | 48.5, 54.8, 56.7 | 2.9, 3.1, 2.6 |

So it gains 8% for about 15% more disk and 10% more bytes written, while the flood lasts and until the next large merge or erasure. Blocks of 1 KiB gain no more, and double the index again.

The first step gains nothing here, since a merge that is behind already left the dictionary out. It counts where events are behind only now and then: a dictionary that is made in a calm second makes every later lookup dearer.
With 4,000 events in flight in place of 10,000, the whole rule gave 31.0, 34.5 and 38.8 thousand events/s on three cores. With only the checkpoints' runs brief it was 29.5, 32.4 and 34.1.

## Smaller changes

These are shares of the CPU in profiles of a busy machine, one of each.

| change | before, % | after |
|---|---|---|
| A reader of rare outcomes who is under 500 entries behind scans those. The catalog has rows in every run, so asking it took a seek in each, for each shard. The trace logs' sifting is such a reader. | 3.1 | 1.6 |
| The kept log keeps its buffer from page to page. Growing it anew was 40% of all garbage after a kill. The share is the collector's. | 3.8 | 2.2 |
| The kept log's runs are merged at 27 in place of 8, and rewritten when three quarters are cleared in place of one. By computation a page was written up to four times, and most are never read. | not separated | |

## What failed

- **A gear of 1.25 or 1.5 in place of 2** should have evened the merges out. No run could tell it from 2, and it left over 30 runs for lookups to ask.
- **Spacing the sifting's readings** by how much the last had found changed little, since each still sought in every shard.
- We took a fill that was twice as large for the price of the rule. It had been made on top of an old one.

## What is left

Merges take about a tenth of the CPU, or 0.3 µs for each row and pass. Copying whole blocks of verdicts would spare their packing, which is a quarter of that by the profile, and was not built.

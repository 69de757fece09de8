# A flat profile

## The problem

Five nodes took 25 µs for an event by stream and 32 by library, for 750,000 and 400,000 events a second. The aims were 10 to 13 µs, a million by each, and a smaller protocol.
The plan was to build what [the prototype of rounds](rounds.md) has and rove lacks. **All three aims are missed.** A profile showed that those parts together are worth about a tenth, so only one was built, and the work went to the largest single costs.

## How it was measured

- **On 32 cores,** `bench/onemachine --short` with five nodes. That machine's host took cores away at times, and runs of one build then differed by a third. `perf` shares of a quiet run are more use than rates.
- **In pairs.** Two clusters of three nodes run at once on one core, so that both meet the same neighbours, and five such pairs on five cores. The mean of the ratios is good to about 1.5%. It shows nothing of wake-ups or of traffic between cores.
- Two clusters side by side on five cores differed by 10% for no reason, and so did profiles that were scaled by the cost of parsing. Two comparisons were lost to those.

## The budget

These are µs an event for `12a2a419` by `perf`, with 27.8 and 37.4 under the profiler scaled to 25.5 and 32. A sample counts for the package nearest its leaf.

| | stream | library | floor |
|---|---|---|---|
| parsing, intake, trace log | 2.5 | 3.7 | 1.1 |
| decoding, folding, judging | 3.0 | 2.9 | 1.3 |
| host | 3.5 | 4.5 | 1.1 for these five |
| home | 1.9 | 1.9 | |
| logs | 1.3 | 1.2 | |
| tables above the store | 1.9 | 1.7 | |
| messages, lanes, loop | 2.5 | 3.7 | |
| the store's cache, checkpoints | 2.5 | 2.8 | 0.9 |
| sockets | 2.6 | 4.3 | 0.7 |
| syncs | 0.8 | 1.1 | 0.4 |
| scheduler | 1.3 | 1.4 | 0.2 |
| collector, feed and the rest | 1.7 | 2.8 | 0.6 |

With no protocol at all, the other rows come to 14. No function of rove's has over 0.5 µs, but for the instruction that prefetches.

## What the prototype's parts could gain

Each bound is all the time of the code that the part would replace, in a profile of 136,000 samples that has 25.4 µs.

| part | at most, µs | |
|---|---|---|
| An index that is written only when a row leaves the cache | 0.5 | not built |
| Verdicts in pages | 0.5 | built for all unread tables, as [unfiled rows](unfiled-rows.md) |
| Messages in sections by kind | 0.5 | not built |
| A commit that the host writes in its stored form | 0.3 | not built |
| No waiter and no tail entry for a commit | 0.3 | not built |
| Followers that apply in bulk | 0 | They already take 30 to 60 entries at a time. |
| Hosts that keep no small states | below 0 | [It cost 6%.](the-commit-path.md) |
| No prefetching | below 0 | Without the passes for messages, events and entries, a node took 10% more, in one run. Without those for the shards' own state, [7.4% more](less-prefetch.patch), in ten pairs. |

The prototype is cheap since it lacks dozens of checks and counts that take 0.1 µs or less each, and the cold memory that they read. Only followers that apply nothing would remove a large piece, about 2.5 µs, and [that slows every takeover](unfiled-rows.md).
None of this needs another wire format, so the upgrade can still roll.

## Why 32 cores cost more than few

- **Shared cores.** One build on one machine took 17 to 19 µs when the other virtual cores were idle, and 24 to 25 when they were busy. At full speed the nodes keep 20 of 32 busy themselves.
- **Lanes.** One lane took 20 to 23 µs where six took 26. Scaled by the cost of folding, six add 1.2 in the scheduler, 1.1 in the host, 1.0 for dealing and 1.6 in the other layers. A turn has about 30 events, and starts on cold memory.
- **Not the collector or spinning.** Collecting is 0.3 µs, and `--memory 2GiB` changed nothing. Profile-guided optimisation gave 1% in pairs and 0 to 3% on 32 cores.

Longer turns trade throughput for CPU. These are single runs in a row, on a machine that lost some CPU:

| least time between turns | none | 1 ms | 2 ms | 3 ms |
|---|---|---|---|---|
| µs an event | 26.0 | 25.2 | 23.6 | 22.1 |
| thousand events/s | 669 | 645 | 573 | 504 |

**The window is not the limit.** With four times the events in flight, the rate stayed at 785,000, a commit took 30 ms in place of 10, and lanes were 50% busy and the loop 60%.
Probably work moves in lumps, and each leg waits for a turn and two iterations whose lengths grow with the lump. But at 25 µs and the load's 3, a million would need 28 of the 32 cores anyway.

## Why the library costs more

Its 1,000 processes each have about 13 events in a beat, where a stream's frame has 200. Each frame takes a read and a write, and has a part for almost every lane, which that lane queues and admits as a batch.
Sockets and answers add 2.4 µs, and dealing, admitting and their garbage 1.7. The rest is spread over shorter turns. With 50 processes the nodes took 28.5 µs. The library and its generator take 20 µs more with 1,000 processes, and 11 with 50, so a million is out of reach on 32 cores.

## What was changed

| change | its own gain |
|---|---|
| A small state is logged whole once two checkpoints have passed over it, so the backup reads nothing. | The backups' reads took about 2 µs among 600,000 live parcels, and afterwards under 0.3 among 400,000. Peers get a quarter more bytes there. |
| [Unfiled rows](unfiled-rows.md) | 4 to 5% among sleeping monitors, in pairs. |
| A batch's parts allocate nothing, a sender's group is seldom looked up, and late answers to part of a frame gather. | By library, dealing fell from 1.93 µs to 1.55, and answering from 1.96 to 1.72. |
| Five reads of cold memory are gone. | 1.4% in ten pairs. |
| A node leaves a commit's time between two checks of the time. | The checks took 0.7 µs, and a third of that gap left 0.55. The present gap was not profiled on 32 cores. |
| [Lanes wait on bells](lanes-on-bells.patch), and not on channels. **Taken back.** | The scheduler's share rose from 1.62 µs to 2.25, and by library from 2.44 to 3.46. A bell costs a wake-up for every turn, and probably a thread of Go's goes on to the next lane. |

These are three alternating runs on 32 cores, without and with all six, **so with the bells**. A star marks a run in which the machine waited over a minute for its host's cores.

| nodes' µs an event | before | after |
|---|---|---|
| `stream-full` | 25.8, 29.3\*, 28.4\* | 24.9\*, 26.8\*, 24.6 |
| `client-full` | 33.7, 34.5\*, 37.7\* | 33.9\*, 43.7\*, 36.1 |
| `stream-full --live 300000` | 33.7, 35.3\*, 39.1\* | 31.3\*, 34.6\*, 30.6 |
| filling two million sleeping monitors | 28, 31\*, 30\* | 29\*, 29\*, 28 |
| waking them at full speed | 55, 62\*, 60\* | 62\*, 53\*, 50 |
| the p99 of that, in ms | 60, 75\*, 73\* | 81\*, 543\*, 88 |
| `shared-key` | 38.7, 45.8\*, 40.9\* | 54.6\*, 53.6\*, 41.1 |

A quiet pair of profiled runs gave 25.6 and 25.2 by stream, and 34.1 and 33.9 by library. By those and the runs without a star, the gain is about 9% where the rows don't fit the cache, and 2% where they do, before the bells went. The rate did not change.

The final build, without the bells, then ran the same way. The machine was noisy throughout, and twice as noisy for the old build, so these overstate the gain.

| nodes' µs an event | before | after |
|---|---|---|
| `stream-full` | 28.4, 26.1, 27.9 | 24.3, 24.9, 26.2 |
| the same, thousand events/s | 488, 681, 473 | 733, 670, 541 |
| `client-full` | 36.4, 32.9, 36.9 | 33.4, 35.4, 29.8 |
| the same, thousand events/s | 313, 393, 289 | 345, 292, 415 |
| `stream-full --live 300000` | 36.7, 44.0, 32.4 | 33.5, 29.2, 28.1 |
| filling two million sleeping monitors | 32, 34, 28 | 26, 25, 26 |
| waking them at full speed | 57, 67, 58 | 51, 44, 50 |

Pairs are the steadier measure. Wide forks and endless keys were not measured.

| load | CPU for an event, after over before |
|---|---|
| `stream-full`, ten pairs | 1.00 |
| `client-full` with 200 processes, ten pairs | 0.98 |
| `shared-key`, five pairs | 0.99 |
| sleeping monitors, five pairs: `fill`, `full` and `calm` | 0.93, 0.93 and 0.90 |

So **where the rows fit the cache, one core shows no gain beyond the noise,** and 32 show about 5% between the best runs.

## The sleeping monitors' 6%

[An earlier comparison](the-commit-path.md) found them 6% dearer after one of four commits. In pairs, `bench/soak fill calm full` shows no such thing.

| newer build over older | fill | calm | full |
|---|---|---|---|
| `1e87448b` over `af28de6d`, ten pairs | 0.99 | 0.99 | 0.98 |
| `1b185f39` over `15028627`, five pairs | 0.98 | 0.98 | 1.07, or 1.02 without one pair |
| `15028627` over `1e87448b`, five pairs | 0.95 | 0.97 | 0.88 |

The last row is three changes to the store that came between those commits. If the earlier comparison's old build had them and its new one did not, that would explain it. We could not confirm that, and did not repeat it on 32 cores.

## Beside the release, before these changes

The manual has the present figures of this comparison. These are the earlier ones, with the beat and rounds, in three alternating runs on 32 quiet cores.

| scenario | figure | `5a0151f3` | `75263b77` |
|---|---|---|---|
| `stream-full` | thousand events/s | 626, 619, 615 | 814, 764, 747 |
| | the nodes' CPU for an event, µs | 34, 34, 34 | 25, 26, 26 |
| `client-full` | thousand events/s | 289, 299, 279 | 412, 407, 377 |
| | the nodes' CPU for an event, µs | 52, 51, 54 | 31, 32, 33 |
| | largest node, MiB | 169, 175, 166 | 233, 233, 232 |
| `kill` | the nodes' CPU for an event, µs | 171, 184, 189 | 44, 47, 54 |
| | p99 before the fault, ms | 18, 18, 20 | 57, 59, 62 |
| | the longest wait, ms | 134, 141, 142 | 103, 94, 100 |
| `pause` | the same | 276, 190, 280 | 210, 183, 192 |
| `cut` | the same | 343, 306, 290 | 191, 193, 202 |

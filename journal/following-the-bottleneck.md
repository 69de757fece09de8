# Following the bottleneck at full speed

## The problem

After [lanes](lanes.md), five nodes on 20 cores carried 1.7 times what `bb9736ec` did, and left eight cores idle. Twenty nodes had gained nothing. The aims are three times and twice, and half the CPU at 33,000 events a second. **All three are still missed.**

Unless a row says otherwise, the nodes had 20 of 32 virtual cores that ran nothing else, and `rove load --live 20000 --full-speed --via stream --calls 3` had the rest and checked every verdict.
Runs measured for 2 to 3 s. Speeds differ between tables, since each had its own machine.

## The roofline

The load has 15 batches of about 820 events in flight, so three times the old rate needs every batch answered in 21 ms. It also needs 29 µs an event on 17 cores. We first varied only settings, in three runs each.

| five nodes | thousand events/s | cores | mean commit, ms |
|---|---|---|---|
| as they were | 337, 328, 322 | 11.3 to 11.9 | 12 |
| 64 batches in flight for each | 515, 488, 555 | 15.2 to 15.6 | 19 to 23 |
| no busy keys | 346, 340, 303 | 11.7 to 12.0 | 11 to 13 |
| eight lanes | 338, 333, 337 | 12.9 to 13.4 | 12 |

On another machine, 64 shards, 16 processors and `--memory 1GiB` each changed the rate by under 3% in two runs. The host disturbed the third.
So the limit was the time of a commit: 11 ms, of which a sync is 0.5. Twenty nodes carried 463, 452 and 406 thousand, or 505, 504 and 542 with one lane, and little more with 64 batches. Their limit is CPU.

Stamps on a busy machine showed where the time goes:

- A batch's last answer came after 2.9 times the mean commit, and twice its median answer.
- Meetings held the loop up for 2 to 3% of its time.
- A turn began 0.2 ms after it was sent out. It took 0.35 ms on average, but the turn under way at a random moment took 1.5 ms.

Of the CPU, the lanes had two thirds, and system calls a fifth. Applying entries on three keepers was 14%, serving requests 10%, loading and folding 9%, syncs 6%, frames 6%, Go's scheduler 5%, intake 3%, the trace log 2.5% and the feed 1%.
Within the lanes, the tallest lines were first reads of memory, even of tables of 8 KiB.

## The pace fed itself

A busy loop rests for a sixth of what the median commit takes beyond 5 ms. With lanes spread, a message waits for one iteration on its way into a lane and for another on its way out. So a longer rest made a longer commit, and that a longer rest.
The trials are in "Try shorter paces for spread lanes, and joining them in each iteration".

| | five nodes, thousand events/s | twenty |
|---|---|---|
| spread lanes at a pace of 0.5 ms | 380, 383, 389 | |
| of 0.2 ms | 350, 422, 414 | 458, 472, 464 |
| with none | 421, 441, 419 | |
| 0.2 ms, and the loop waits for all lanes in each iteration | 308, 341, 323 | |
| never spread | | 464, 484, 496 |
| 1 ms at most, spread or not | | 464, 488, 480 |
| that, and the loop waits for all lanes | | 493, 505, 498 |

No pace at all would cost a large cluster many packets. We divide the pace by the number of lanes while they are spread, since they fill frames that much sooner. Five nodes then have 0.2 ms.

## Each change

Each row adds to the kept rows above it, and the last three also have the two dropped ones before them. The machine slowed down by about a sixth during the third round, from the third row on, so read the first two.

| change | thousand events/s | µs an event | kept |
|---|---|---|---|
| none | 351, 349, 347 | 35.7, 33.2, 33.5 | |
| The pace is divided by the lanes. | 400, 437, 434 | 36.4, 34.1, 35.1 | yes |
| Idle wait queues sleep. | 415, 425, 397 | 34.9, 35.8, 38.5 | yes |
| Readers stay off the heap, former digests copy plain strings, and three misses go. | 430, 447, 376 | 33.8, 33.1, 39.9 | yes |
| A key's next commit follows the one in flight. | 439, 458, 377 | 33.0, 32.6, 39.2 | no |
| A lane keeps its thread between turns. | 435, 438, 370 | 33.0, 33.2, 39.2 | no |
| With those, a turn takes 12 KiB of mail at most. | 416, 417, 354 | 33.4, 33.4, 40.5 | no |
| With those instead, streams are taken in by 64 KiB. | 439, 441, 369 | 32.6, 33.4, 37.6 | yes, for 9 MiB a node |

**Wait queues** outlive their last lease by 4 s, and each commit went through all of its shard's four times. That cost grows with the square of the rate, so we expected 6% here, and could measure nothing. The map that replaced the walk takes 1 to 1.5% of the profile itself. It stays, since it bounds the cost.

**The three small changes** were measured only together. In the profile they had been 1.2%, 1.0% and about 2%. Allocations fell from 7 an event to 1.1.

**Commits that follow** ("Let a key's next commit follow the one in flight") needed no change at the home, whose version check takes the second only on top of the first. It passed the short simulator, and scripts that lose any of both commits and answers.
We expected 15 to 20%, taking a batch's slowest events for those behind another of their key. It gave 2%. They more probably wait for other hosts, and for long turns. It may be worth another look where a deciding event follows its key's last within a commit's time.

**Keeping the thread** ("Let a spread lane keep its thread between turns") cut Go's scheduler from 5.4% of one profile to 2.3% of another, and gained nothing, as the futex did before. Short turns lost, since a lane stands idle while the loop takes it back.

## Garbage

Meanwhile the collector began to keep a node within `--memory`. At the default that took a flooded node from about 160 MiB to 127, and the collector from 1.5% of the profile to 9%.
Putting a handler's unused bytes ahead of the next read, and three smaller changes, cut garbage from 625 and 592 bytes an event to 437 and 521. No source of the rest was over 15%.
A floor of 12 MiB for garbage, in place of 15% of what is live, made a third fewer collections for 2 or 3 MiB. We could not show a gain in CPU, and left it.

## Longer rests

[Rests](resting.md) of 3 ms in place of 1.5 ("Try rests of 3 ms") took five nodes at 33,000 events a second from 77, 73 and 75 µs an event to 67 and 67, on a busy machine. On the quiet one they took 57 and 61, with a p99 of 25 ms. One run on each gave no report, probably because it was not populated in time.
But a host finds a leader late by the median commit, which rose from 9 ms to 12. With one node paused, on the busy machine, the longest wait was 130, 187 and 101 ms before, and 130, 657 and 133 after. Such runs vary threefold, so this proves little. But waits under a fault must not get worse, so the rest stays.
It would need a limit for lateness that leaves the rests out, and a quiet machine to check that on.

## The result

`fa2b9002` and `c6adb526` differ by the kept changes alone, and both keep to `--memory`. They took turns, and the host took CPU away in the first round. No verdict was bad.

| full speed | before, thousand events/s | after | before, µs an event | after | MiB a node, before; after |
|---|---|---|---|---|---|
| five nodes | 283, 301, 299 | 310, 395, 387 | 48, 43, 46 | 44, 38, 40 | 135; 130 to 134 |
| with `--memory 256MiB` | 324, 354, 339 | 367, 422, 456 | 39, 32, 34 | 39, 37, 34 | 179 to 183; 165 to 169 |
| over HTTP, with 64 calls | 424, 494, 483 | 455, 526, 560 | 36, 32, 34 | 35, 32, 30 | 151 to 158; 158 to 162 |
| `--shape deciding` | 199, 244, 231 | 247, 249, 268 | 69, 56, 59 | 56, 59, 55 | 143 to 153; 151 to 155 |
| twenty nodes | 365, 444, 440 | 394, 487, 469 | 42, 34, 34 | 35, 35, 34 | 118 to 119; 114 to 123 |

On a busy machine, three nodes with `--shape onward` went from 135 and 134 thousand to 157 and 140. There too, at 10,000 events a second, the longest wait after a kill went from 114, 99 and 94 ms to 66, 66 and 93.
Beside a paused node it went from 168, 61 and 49 to 91, 88 and 45. Lanes do not spread at that rate, and we timed no fault while they do.

## What gives out next

Five nodes now use 15 of their 20 cores, at 33 to 40 µs an event. Threads then probably wait for cores, since a commit takes 9 ms even with no pace. Both sizes need less CPU for an event, and no part of the profile is large.
An event still makes about seven messages between the parts of the cluster, three records and three applications. Halving the cost would take fewer of those, and not quicker ones.

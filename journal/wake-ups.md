# Wake-ups

## The problem

A node with 250 events/s took 340 µs for each, of which folding, checking and applying were about an eighth. Idle, loaded or full, a node's CPU was close to 57 µs times its threads' wake-ups.
Most of that is memory which has gone cold. So we counted wake-ups by their stacks, with `perf record -e context-switches -g`.

Figures are from 33 or 40 nodes on five or six cores of a very busy machine, unless noted. Trust the counts more than the times.

| a thread waited for | share of 5.4 wake-ups an event |
|---|---|
| input, in the loop or standing by for it | 36% |
| the disk: the block, the inode and the flush of each sync | 24% |
| the runtime's monitor | 14% |
| a Go timer, mostly that of deferred answers | 15% |
| a processor, or something else | 11% |

The floor is about 0.1 deciding events with nine disk waits and six inputs each, 0.6 for the senders and 0.5 for the ferry and ticks: 2.6 an event.

## What was tried

| change | effect | kept |
|---|---|---|
| deferred answers are written in the loop's tick | 5.8 wake-ups an event became 5.0, at a rate that was 9% higher | yes |
| rests of 2 ms from 150 events/s | syncs 0.60 to 0.52, segments 4.9 to 4.7, 413 µs to 393, and the median from 6 ms to 14 | no: see below |
| rests of 3 ms, but none after a sync | wake-ups 5.0 to 3.7, syncs 0.61 to 0.48, 391 µs to 372, and a median of 16 ms | no |
| a hub rests however few its inputs | at full speed, wake-ups 1.09 to 0.93, and 93 µs to 88 | yes |
| it rests for a third of its round, or half of one of 24 ms | 87 and 81 µs, but 8 and 13% fewer events, with cores left idle | no |
| an idle loop parks in Go's poller | 13.0 millicores against 12.9, among 100 nodes on a quiet machine | no |

A hub had never rested at full speed. The loop rests only from 3,000 inputs a second, and a hub's frames come in a few hundred bundles.

"Park a quiet loop in Go's poller, and write deferred answers in ticks" has the parking, with a timer of the kernel's so that the runtime's monitor could sleep. But each ordinary system call woke that for about nine short naps, and a node makes a dozen a second.
"Try rests on quiet nodes, and longer rounds sent once" has the other variants.

Readiness pings were 21 of an idle node's 48 frames a second, and a large cluster now has half as many.
Ticks are a fifth of an idle node's CPU. We did not slow them, since the gaps between ticks are evidence for slow nodes and for watermarks.

## On a quiet machine

These are single runs on 32 cores, of `d89ab059` and of a build with the kept changes, [those to hubs](hubs-under-a-sudden-load.md), and rests of 1.5 ms from 150 events/s. It also had other work on the store and on admission.
Nodes had 20 cores at full speed, with 20,000 parcels, and otherwise 24, with 300,000. Every verdict was right.

| run | before | after |
|---|---|---|
| 100 nodes at full speed, twice: events/s | 153,000; 168,000 | 211,000; 215,000 |
| µs and segments an event | 120, 0.83; 112, 0.80 | 88, 0.60; 86, 0.59 |
| 20 nodes at full speed: events/s | 438,000 | 425,000 |
| 100 nodes at 33,000/s: µs and segments | 390, 4.00 | 372, 3.86 |
| median, p99 and slowest, ms | 7, 19, 38 | 14, 25, 76 |
| an idle node of 100: millicores, and segments a second | 12.6, 60 | 11.5, 44 |

So the short rests doubled the median, for at most 5% of the CPU. We took them out, and have not run the row of 33,000/s without them.
Twenty nodes have no ferry, and used only 15 of their 20 cores in both runs. We did not find out what held them back.

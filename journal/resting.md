# Resting between iterations

## The problem

Five nodes took 119 µs an event at 33,000 events a second, and 27 at full speed. The difference is what an iteration costs whatever it has to do: a wake-up, a packet to each peer, a sync, and memory that has gone cold.
A third of the profile was system calls. The p99 was a few milliseconds, which nobody needs.

## What was tried

Five nodes on four cores of a busy machine, at 20,000 events a second through the client library. Single runs.

| least time between iterations | µs an event | p50, ms | p99, ms |
|---|---|---|---|
| none, two runs | 138, 138 | 4.7, 3.5 | 24, 14 |
| 1 ms | 103 | 8.8 | 24 |
| **1.5 ms** | **102** | **9.4** | **20** |
| 2 ms | 99 | 11.8 | 21 |

Leaving the sync to another thread gained nothing, at 108 µs against 106 ("Try a resting loop that leaves its syncs to another thread").

Letting clients linger for 8 ms ("Try letting the clients of a resting node linger") saved a sixth of the segments, and no CPU that we could show: 134 µs against 141, and 108 against 96.

## When a node rests

A first plan went by the loop's share of the time. But a sender that waits for each answer sends less when answers come later, so that would have slowed it severalfold.
A node now rests only while most of its events come from senders that have said that they are not waiting. The rest begins at 500 such events a second, and is whole at 1,500.

Our first rule counted an awaited event against eight patient ones, and never rested: the library awaits every event that can decide something.

A node does not rest for half a second after a peer has owed it an answer for 25 ms, or a shard's leader has changed.

## The result

On a quiet machine, five nodes on 20 cores at 33,000 events a second took 69 µs an event with one lane, and 79 with eight. The p99 was 14 and 15 ms.
In a later sitting the default of four took 79 to 82, and `bb9736ec` 116 and 119. The median rose from 3 ms to 10.
What is left over full speed is mostly the clients' own packets, at 2.25 segments an event in all.

One of five nodes failed at 10,000 events a second, on six busy cores. It got no events. Cells are the p99 and the longest wait in ms, from single runs.

| fault | `bb9736ec` | with rests |
|---|---|---|
| killed | 79, 177 | 36, 78 |
| paused three times for 0.25 s | 17, 43 | 19, 45 |
| stopped for 50 ms in every 100 | 27, 56 | 20, 37 |

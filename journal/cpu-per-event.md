# Cutting the nodes' CPU for an event

**Problem.** At full speed five nodes spent about 15 µs on an event with one rule, on a quiet machine. The goal was 5.
The profile was flat, and its tallest lines were first reads of cold memory. A commit allocated about 800 bytes.

**How it was measured.** `onemachine client-full --one-rule --processes 40 --window 8192`, for 3 to 6 s, old and new
builds in turn. The machine was shared and had no hardware counters. The unchanged build took from 20 to 37 µs in
one hour, so only pairs and shares of a profile (`perf`, with the kernel) mean anything below.

| pair | before, µs | after, µs | events a second |
|---|---|---|---|
| client, first three steps | 20.9, 21.5 | 18.0, 18.2 (the second with PGO) | 284,000 to 329,000; 265,000 to 355,000 |
| client, all steps, a very busy machine | 36.9, 37.1 | 26.1, 28.4 | 165,000 to 240,000 |
| HTTP, all steps, a very busy machine | 33.3 | 24.7 | 177,000 to 263,000 |

That is about a quarter less, with whatever else changed in the node in that hour. **The goal was not reached.**

## Steps

| step | what it showed |
|---|---|
| 1. Values change in place: the header moved behind the state, and `Splice` rewrites only the end. Tails reuse buffers, last freed first, carry key hashes, and work out whole states only when asked. Stays lost their map and lists. `Done` names a stay by its place. Journal records gather without a lock. | No gain that the noise let through: 20.3 against 20.7. The misses moved from `memmove` to the first read of each value. |
| 2. Before handling 64 messages, read what they need: all index slots, then all entries, then all values. A home commits for many shards at once, after the same pass. | `cache.find` fell from 11% to about 1%, and the pass costs 8%. The home's and members' work, with the pass, fell from 38% of the profile to 30%. |
| 3. Huge pages for the heap. | About 3%, twice (18.4 to 17.9, 18.7 to 18.0), which is within the noise. |
| 4. The cache's keys and values lie in pages with no pointers. | Garbage collection fell from 5.7% to 2.0%, and writing the hot file from 2.5% to 1.1%. |
| 5. A home tells the last host that its copy is stale (`Moved`), unless that host handed the monitor over itself. | Refused commits through HTTP fell from 0.121 an event to 0.011, and through the client from 0.019 to 0.004. |
| 6. The journal's writer waits in a read of a pipe, not on a channel. | At 33,000 events a second, 108 and 102 µs became 89 and 84. |

Step 2 first warmed only the oldest entry of a member's tail, and nothing at the home. At full speed a shard has
several entries in flight, so most misses stayed.

Step 6 first gained nothing (94 and 97 µs became 102 and 100). The scheduler's share fell from 10% to 3%, but the
runtime's monitor thread rose to 9%: it takes the processor from a goroutine that has not yielded for 10 ms, and then
polls every 20 µs for a while. Yielding every 6 ms brought it to 1%.

Smaller memory cost some of the gain back. With a 17 MiB cache and `GOGC=20`, checkpoints and collection rose from
1.6 to 2.7 µs an event, before step 4. See [a node's memory](node-memory.md).

## Tried and dropped

- Profile-guided optimisation: 18.1 and 19.1 µs without, 19.2 and 18.5 with. It slows builds, so there is no `default.pgo`.
- 128 shards in place of 1,024: 17.4 against 18.1 to 19.1, in one run. I had expected far more from denser shard data.
- Weighed on paper: verdicts in pages of many commits, for about 6%. A page could outgrow a frame, and expiry would rewrite it.
  One acknowledgement for many shards, for under 3%.

## What is left

After step 4, at full speed:

| share | work |
|---|---|
| 31% | home, backup and witness |
| 23% | sockets, syncs and thread switches |
| 12% | checkpoints and garbage collection |
| 12% | the host |
| 12% | taking events in: decoding, validating, the trace log, answers |
| 5% | the monitor itself |

No function outside the kernel is above 4%, but for `memmove`. Reaching 5 µs would take fewer messages for an
event, not faster handling of them. At 33,000 events a second the cost is mostly turns: each node syncs 1,400 times a second.

## A second round, for the client library

**Problem.** Through the library a CPU-second took 33,000 to 39,000 events, and through HTTP 47,000. The target is 82,000. One run each, in one minute, on eight cores:

| way | nodes, µs | load process, µs | peer bytes an event |
|---|---|---|---|
| library | 19.1 | 7.3 | 299 |
| HTTP | 18.6 | 3.3 | 259 |
| the stream, with events stamped beforehand | 16.5 | 2.5 | 258 |

Hops were 0.38 an event in all three. So most of the gap is in the sender, which alone stamps events and keeps tokens. We take the nodes' part to come from
the library's longer source names, and from smaller writes, but did not test those apart.
The generator and its store of tokens were 24 to 26% of the load process in two profiles, or about 2 µs, and the benchmark subtracts only the 0.8 that it takes alone.
Subtracting all of it would raise the library's figure by about 5%.

The same build's CPU varied by a quarter between runs. But the nodes' CPU divided by the load process's varied by about 5%, so nodes are compared by that ratio, with one load program:

| nodes | ratio, in runs in turn |
|---|---|
| before | 2.53, 2.48, 2.53 |
| real prefetch instructions, also in checkpoints and evictions; a varint reader that moves an offset; tails kept up to 32 entries | 1.98, 2.30, 2.12 |
| that, with the core locked to its thread (dropped) | 2.05, 2.05, 2.30 |
| that, with six processors (dropped) | 2.02, 2.11, 2.28 |

The warm passes had made real reads, and kept a sum of them. Prefetching also along the host's line, and for a home's own answers, gave 2.17 to 2.28 against 2.17 to 2.31, and was removed.
[Reading cold monitors in the background](reading-cold-monitors.md) then gave a third of the gain back. In the end the nodes took 18.5, 18.0 and 19.1 µs against 19.7, 19.8 and 20.9.
With the new library's runs, 30,600, 39,400 and 37,000 events a CPU-second stand against 37,400, 37,100 and 35,600. **That is no clear gain, and the target is far off.**
It allows 12 µs for everything. The nodes' profile is flat, so it would take fewer messages or fewer copies for an event.

## A third round: fewer messages, and less garbage

These gains are as their commit messages record them.

| commit | change | gain |
|---|---|---|
| `91fe4d7` | A turn's entries for one node go as a bundle, with one answer. | Peer bytes fell from 290 to 245 an event. |
| `e4ece20` | A commit reads the view's record of its shard less often, more small tables are warmed, and pages and buffers are used again. | About 6% of the nodes' CPU at full speed. |
| `133eb67` | Ended monitors leave the cache at the next checkpoint. They had pushed live ones into Pebble. | About 12%. |
| `08ff895` | A stream's frames are pooled by size. | It removed what was a third of the garbage of taking events in. |

Together, in two alternate pairs on ten busy cores, they took the nodes from 13.0 and 13.5 µs an event to 10.4 and 9.9 through the library.

## A fourth round: one gain of 5%

**Problem.** At full speed the targets are 76,000 events a CPU-second through HTTP and 152,000 through the library. At 33,000 events/s it is 7,200.

**Method.** The same command, with `--duration 6s --warmup 2s`, on ten cores of a shared virtual machine. Ideas were first tried side by side with the
old build, on two sets of ten cores that were swapped each round. One build's runs varied by 10% or more, so a gain of 3% could not be seen.

**A node at its limit looked quiet.** A poller was busy at 60 inputs in 20 ms. Through HTTP at full speed it has only four peers and a pipe to read, in few long turns, so it often fell short.
It then synced on its own thread and left the turns to its partner, whose cache was cold. In a profile, 6,278 of 21,288 samples of turns were on another thread than the one before.
Now a poller that read 64 KiB in those 20 ms also keeps its thread, and that count is 587 of 20,685.

| through HTTP, five rounds in turn | events a CPU-second, thousands | mean | events a second, mean |
|---|---|---|---|
| before | 60.9, 63.3, 60.8, 61.4, 68.3 | 62.9 | 411,000 |
| **many bytes keep the thread** | 72.0, 66.2, 66.9, 62.5, 64.2 | 66.4 | 428,000 |
| many bytes also make it rest | 63.5, 65.7, 63.5, 64.5, 65.7 | 64.6 | 393,000 |

Resting would also slow the reading of one large state. Six earlier pairs, most with far more work than cores, showed no gain.
Nor was one shown through the library. At 33,000 and 100,000 events/s a node was busy already, and p99 moved either way within the noise.

A wrong reading: the new build seemed to take 3 MiB more at 33,000 events/s, in eleven pairs. But the program's resident file differs from one file to the next: 34 to 36 MiB
as the linker wrote it, and 30 for a copy. With fresh copies of both, in six pairs side by side, the largest node had 100 to 106 MiB before and 101 to 104 after.

These were tried side by side, and dropped:

| idea | without | with |
|---|---|---|
| A pace of up to 5 ms that grows twice as fast; library, events a CPU-second | 55,600, 57,300 | 53,800, 55,300, and 28% fewer events a second |
| Batches a third of the answer's time apart, not an eighth; library | 61,000, 52,400, 46,500 | 55,200, 50,400, 46,900 |
| No compression of Pebble's youngest tables; HTTP | 66,400, 63,900, 60,500, 63,500 | 65,900, 64,700, 60,500, 61,900 |
| Six processors; HTTP | 72,200, 65,800 | 69,100, 72,200 |
| No prefetching of the library's key states | 56,200, 59,400 | 56,000, 56,300 |
| Waking the library's sender by a channel after a lull, not its timer; 33,000/s | 8,420, 7,880 | 7,710, 7,900 |
| Binding the core's thread to its CPU while it rests and waits; library, 33,000/s | 7,840, 6,940, 7,480, 8,460 | 8,400, 9,330, 8,210, 7,960 |
| The same for rests only, and not after a late wake | 8,350, 8,990, 8,420, 8,380 | 8,550, 8,020, 9,960, 8,330 |

A longer pace can't help a sender with a fixed window much: the rate falls, so each turn has not many more events.
Binding was tried since at 33,000 events/s the core's thread changed CPU between four samples in five. It may be worth 5 to 10%, but p99 was worse in six of those eight pairs, by up to 1 ms.

**Why the library sends more peer bytes.** Mostly its sources' random part, which makes them unique. Without those eight characters an event took 214 bytes in place of 242, against 203 through HTTP.
No change in CPU could be seen.

**What is left.** At full speed through the library, 78% of the nodes' time is outside the kernel, and only `memmove` and the prefetches pass 2% of it. **The library's target is still about twice what we have.**
At 33,000 events/s half is in the kernel: about 16% of the whole for the journal's writes and syncs, 11% for sends to peers, and 5 to 6% for the rests. All three follow the pace, which is [set by the time to a verdict](the-slowest-verdicts.md).

## Stalls

A build that logged each step over 1 ms ran for 30 s at 33,000 events a second. Beginning a checkpoint took 0.09 ms at the
median and 0.99 ms at most, in 60 checkpoints. Saving the shards' positions passed 1 ms twice (1.6 ms), and so did a step of
eviction (1.3 ms). Syncs took up to 21 ms. Ordinary steps took up to 17 ms, while the machine had more work than cores.
In an earlier run with a 67 ms verdict, the load generator was itself 40 ms late. No cause of the 35 to 50 ms spikes
was found inside the node, and none was ruled out on a quiet machine.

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

## Stalls

A build that logged each step over 1 ms ran for 30 s at 33,000 events a second. Beginning a checkpoint took 0.09 ms at the
median and 0.99 ms at most, in 60 checkpoints. Saving the shards' positions passed 1 ms twice (1.6 ms), and so did a step of
eviction (1.3 ms). Syncs took up to 21 ms. Ordinary steps took up to 17 ms, while the machine had more work than cores.
In an earlier run with a 67 ms verdict, the load generator was itself 40 ms late. No cause of the 35 to 50 ms spikes
was found inside the node, and none was ruled out on a quiet machine.

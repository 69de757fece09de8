# A node's memory

**Problem.** With 80,000 live monitors on five nodes, at 33,000 events a second and four rules, a node took about 135 MiB.
The limit is 100. The live heap was 49 MB, and Go let it double.

| change | largest node, client | through HTTP |
|---|---|---|
| values change in place, smaller stays with an 8 MiB budget, `Moved`, `GOGC=30`, huge pages (20 s) | 104 | 113 |
| cache in pointer-free pages, 17 MiB; `GOGC=20`; one malloc arena (57 s) | 99 | 109 |
| cache 15 MiB, `GOGC=15` (60 s) | 94 | 111, and 136 at its peak |
| huge pages for 40 MiB of heap and not 96; long tails shrink sooner (30 s and 60 s) | 90 | 100, and 100 at its peak |

Each figure is one run of `onemachine` on a busy machine. Direct hops stayed at 92% through the client.

**A low `GOGC`, not a memory limit.** A limit would make a node with large monitors or many connections collect without end.
A low percentage is cheap only if there is little garbage and little to mark. `GOGC=20` cost 5.7% of the CPU at full speed
while each cached value was an object, and 2.0% once they lay in pages.

**What the heap profile did not show.**

- glibc gave each thread an arena, and Pebble's 4 MiB block cache grew in all of them: 19 MB. With one arena it is about 1 MB
  in the runs above. A build without cgo has no arenas.
- The program's file is 34 MB of a node's resident memory, though processes share it. I tried unmapping it after the
  package initialisers had run, with and without `MADV_NOHUGEPAGE`. All of it was back within seconds, probably because
  this kernel maps a whole large folio on each fault. That code was removed.
- Through HTTP, the node with the most connections rose to 104 MiB in the opening burst, when the others had 91 to 97, and
  gave little back. Small pages above 40 MiB helped, in one run. HTTP still has no margin.

**Stale copies.** HTTP senders give no hint of the last host, so nobody asked it for the monitor, and it kept its copy.
Now the home tells it: see [CPU for an event](cpu-per-event.md).

## Ten million idle monitors

`go run ./bench/idle` starts monitors through HTTP on five nodes as fast as they are acknowledged, in bodies of 250.
After each step it gives 25,000 of the oldest another event.

| build | monitors | births a second | old monitors a second | largest node, MiB |
|---|---|---|---|---|
| the table's first row | 1 million | 235,000 | 69,000 | 114 |
| | 10 million | 199,000 | 90,000 | 134 |
| the last row | 2 million | 277,000 | 36,000 | 91 |
| | 10 million | 209,000 | 31,000 | 97 |
| ff59586, on three busy cores | 1 million | 77,000 | 25,000 | 95 |
| | 10 million | 32,000 | 12,000 | 102 |

An old monitor was read from Pebble on the core's goroutine, at both holders, so a burst of them delayed other keys.
The filter of absent keys holds verdicts' keys too, and has a fixed size. So on a node that retains some tens of millions of
keys, births will cost a read as well. That was not measured. Both reads [are now made in the background](reading-cold-monitors.md).

## An aged node

With five million parcels kept, 20,000 live ones and 10,000 events/s, the largest of five nodes took 106 to 116 MiB when built without cgo.
Runs with cgo took 157 and more, and a look at such a node found 20 MB in glibc's arenas.

| part | MB |
|---|---|
| the program's file, which is shared and can be reclaimed | up to 42, and 5 more than in `fd5eef8` |
| the cache of table entries, with its index | 16 to 20 |
| the filters of absent keys | 8 |
| Pebble's block cache of 4 MiB, as Go allocates it | 5.5 |
| the rest of the live heap | about 15 |
| the collector's headroom, its own tables, and gaps that the load's opening burst left in spans | 25 to 30 |

The filters now have 11 bits for a key in place of 16, and the block cache is 2 MiB. Together they took the live heap from 47 or 48 MiB to 41 to 44, and the Go runtime's memory
from 80 to 67 in the calm parts of runs. The largest node had 101 to 108 MiB in runs with a fault, and 95 in one calm run. **So 100 is met only in calm.**
It had 120 when it was starved of processors and fell seconds behind.
About 5 MiB of the fall in resident memory may come from measuring a copied binary, and not one fresh from the linker. Neither table is read on the main job's path, but for the 2 to 4% of births that pass the filter.

A smaller cache of entries and a lower `GOGC` would each save a few more, and were not tried, since both cost the main job.

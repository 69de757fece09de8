# Spacing writes, and what else an event costs

**Problem.** The targets are 1.5 times `fd5eef8`'s events for each CPU-second at full speed, 1.4 times at 33,000 events/s, and 100 MiB a node.
**All were missed.** One mechanism gained much, for the library at full speed. The rest of the profile is as flat as [it was](cpu-per-event.md).

**Method.** `onemachine` with `--duration 4s --warmup 1s`, five nodes and the load on six cores of a busy virtual machine, and `perf` with the kernel. There were no hardware counters.
Six cores are nearly full at 33,000 events/s, so these p99s say little. One build's cost varied by up to a quarter within minutes, so only neighbouring runs can be compared.

Small changes to a node were measured *within one cluster*: four nodes with even depots, two on each build, and then the builds swapped. The figure is the geometric mean of the two
ratios of CPU. A build that was measured twice gave 0.990 and 0.981. The method may understate a gain, since a quicker node gets smaller batches.

## A gap between a stream's writes

With 1,000 senders at full speed, writing to the node was a third of the load process, and the nodes spent 12% on reading those writes and answering them. The library did
[space its batches](filling-a-batch.md) by an eighth of the time to an answer. But a client that lets its answers gather can't time them, so it kept to 300 µs.

A node now times frames itself. While it has been saturated for a second or so, it tells each Go client a gap, and spaces its own answers likewise (`ingest/gap.go`).

| step | gain |
|---|---|
| A fixed `--linger` of 10 ms; of 40 ms | none; 18%. Deciding events and answers still had writes of their own. |
| The node's gap: its median time to answer less 10 ms, up to 50 ms | 15,700 and 16,500 events a CPU-second became 21,300 and 23,200. |
| Three times that time, with the same limit | None, since the limit already bound. |
| That, with a limit of 100 ms | About 10%, in one profile. |
| A client keeps the gap only if it gathers two events | It gave much of the gain back, so one event is now enough. |
| No stream's gap passes its own last wait, so that a light sender keeps its speed | With all of the above, 16,800 and 17,500 without a gap stood against 21,400 and 22,400. |
| Its longest recent wait, in place of the last | Writes fell from about 35,000 a second to 22,500, and 23,400 and 23,800 became 25,000 and 24,800. |
| Counting a backlogged stream's frames as slow | Nothing that we could see. Dropped. |

The gap rises slowly and falls quickly, so that a hiccup in a calm cluster causes none. In one pair of floods on these few cores, a bystander's p99 was 565 ms with it and 607 without.

**Rejected on paper: a gap in calm.** At 33 events/s a process would have to wait about 100 ms to halve its writes. An event that decides nothing is often the past of one that does,
and in a chain of calls that one follows within milliseconds.

## A quiet service

An ordinary system call in an idle Go process wakes the runtime's monitor thread, which then polls for a while. The library's socket never blocks, so on Linux it now makes its calls without telling the scheduler.

| one client and a stand-in node: the process's µs an event | only sleeping | before | after |
|---|---|---|---|
| an event every 30 ms | 409 | 1,078, 1,004 | 647, 689 |
| every 2 ms | 226 | 951, 1,057 | 415, 385 |

The benchmark shows no gain (78 and 83 µs against 82 and 81), since its one process is never idle.

## Small things

| change | gain |
|---|---|
| Prefetching a commit's trail of hosts | It fell from 1.1% of a node's profile to 0.3%. |
| A checkpoint's lists are sets of bits, or have their size from the start. Pages of verdicts and cursors' medians stay on the stack. | Those places made about a fifth of the garbage. The CPU was not measured apart. |
| A client's item points at its key's state, and a new key reuses an evicted state. | One of two lookups is gone. It was not measured apart. |
| Profile-guided optimisation | 1.0 and 1.9% at full speed, and 1.2% at a fixed rate. A cold build took 53 s. Dropped again. |
| Huge pages for 128 MiB of heap, and not 40 | 1.5%. Dropped, since they [keep memory](node-memory.md). |
| Eight processors, to stop the monitor thread's polling (3 to 6% of a starved node) | 1.6% worse. |
| 64 shards | Nothing, in one run. |
| `GOGC=100` | 7%, for 40 MiB more. A node makes only about 15 MB of garbage a second, most of it when pools run dry. |

## The result

`fd5eef8` ran with its own harness and library, in turn with `6bd7a6f`. The new build had no wrong or missing verdict.

| events a CPU-second | `fd5eef8` | now | target, as times |
|---|---|---|---|
| full speed, library | 22,300, 23,300 | 24,000, 26,300 | 1.5 |
| full speed, HTTP | 46,500, 47,200 | 36,200, 42,700 | 1.5 |
| 33,000/s, library | 8,230, 8,060 | 7,590, 7,060 | 1.4 |
| memory at 33,000/s, MiB | 98, 94 | 108, 106 | 100 MiB |

Earlier builds did better. `14a53db` had 1.24 times `fd5eef8` through the library, in one pair. Through HTTP, `daf9a9f` had 49,100 and 51,500 where `6bd7a6f` had 39,500 and 38,300.
Shorter queues for [bystanders](overload.md) explain about 6% of that: with the limiter's `queueScale` lifted, 42,300 and 43,000 became 45,200 and 45,300, and a node synced 190 times a second and not 305.
We did not find the rest. Undoing the followers' gradual catching up, or the sync on a strained loop's own thread, showed no gain within the noise.

At a fixed rate over half of a node is in the kernel: 21% for the log's write and sync, and 14% for frames to peers. Both follow the number of verdicts that must not wait.
Of a node's memory, 33 MiB are the program's file, which is shared. A node's live heap was 49 MB, against 44 at `fd5eef8`.

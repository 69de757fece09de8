# The collector kept nodes behind after a crash

It amends [keeping the budget of memory](keeping-the-memory-budget.md), and corrects "no single cause" in [an earlier entry](bugs/crash-stalls-large-keys.md).

## The problem

Five nodes shared three cores of a busy machine. They had 30,000 keys of 10 KB, which got about 4,600 events a second, and one node was killed. Posts then waited up to 23.6 s, and with `bb9736ec` 13.2 s. With keys of 6 KB they waited 0.7 s.

Each large key's first hop after the crash is sent whole to three machines, and we had put the stall down to that. A node's bytes to its peers did rise from 7 to 25 MB/s.
But its collections also rose from 5 a second to between 17 and 29. With `GOGC=400` and a limit of 2 GiB, the same build waited 1.1 s at most, and used 2.1 cores in place of all three.

Two loops fed themselves:

- A node that is behind has more that is live. The limit then left only 19% for garbage, so it collected more often, and fell further behind.
- Its iterations are longer, so its frames pass the largest size that was used again. Each was grown from nothing by `append`, in the outbox and again behind TLS. Those two places made 34% of the garbage.

## What each change gained

The builds ran in turn, twice each.

| build | longest wait, s | largest node's peak, MiB |
|---|---|---|
| before | 10.2, 9.0 | 144, 157 |
| large frames come from a pool | 1.6, 3.9 | 145, 163 |
| room for 200 ms of garbage, up to 36 MiB, whatever the budget | 1.7, 2.9 | 190, 184 |
| both | 1.1, 0.3 | 186, 149 |

That pool had one size, which could waste eight times a frame's bytes for each of many peers. The final build has three sizes. It waited 1.8, 2.1 and 1.1 s, while the simulator ran beside it.

## Cost

A node that allocates quickly can pass its budget by more than before. Among 2 million small monitors on three nodes, one run each gave 134, 131 and 143 MiB before, for the fill, a calm load and full speed. It gave 137, 137 and 143 after.

## What is left

The promise is a second, and it is still missed on three cores. Most of the remaining waits begin when the dead node's shards are copied, which fills the cores again.
The states are still sent three times, so `TestACrashLeavesRoomForTheHopsOfLargeKeys`, which has slow links and no collector, is still expected to fail.

# Keeping the budget of memory

It supersedes "A low `GOGC`, not a memory limit" in [node-memory](node-memory.md).

## The problem

At `--memory 128MiB`, a node among 4 million sleeping monitors took 154 to 187 MiB. Its live heap was 55 to 65 MiB. The program's file added 34 to 38, the runtime and gaps in its spans about 20, and a flood's garbage 36.

## What each change gained

Each row is one run of `bench/soak --live 4000000 --rate 5000`, with five nodes and the load on four cores of a busy machine. The figure is the largest node's resident MiB.

| build | fill | calm | full speed | adding a node | after a kill |
|---|---|---|---|---|---|
| before | 154 | 155 | 160 | 168 | 187 |
| a limit that follows the budget, and a sifting of the trace log that reuses its buffers | 126 | 125 | 139 | 139 | 157 |
| also unmapping the program's pages, and a limit of 15% over what is live in place of 18% | 122 | 121 | 122 | 123 | 143 |

The runtime's limit is set after each collection. It is the budget less the program, but it always leaves room above what is live, so large keys can't cause endless collections.

Unmapping the program had once been tried and removed, since all pages came back. This time 24 of 38 MiB did. It now runs only when memory is short, at most once a minute.

**The 15% was too little.** The runtime aims below its limit, and collections rose from 1.5% to 9% of the CPU of parcels at full speed. It is now 19%.

## Where that leaves it

| final build | before, MiB | after |
|---|---|---|
| a soak among 5 million with a node replaced each minute: minutes with no replacement | 130 to 178, in [an hour's](an-hour-of-churn.md) | 122 |
| the same, with one | up to 325 | 122 to 166 |
| three nodes among 6 million, at full speed on eight cores, three runs | 162 to 171 | 140 to 149 |
| their fill on 32 cores, one run | 192 | 145 |

**So the budget holds at a steady load, and not at saturation or while shards are copied.** The store's cache then grows to 35 MB during a slow checkpoint, and each lane has buffers of its own.
That fill also fell from 129,000 to 91,000 keys a second. The machine was noisy, and fills on four cores showed no such fall, but more frequent collections are a likely cause. A node that is to run flat out on many cores should get more than 128 MiB.

## A wrong guess

Heap profiles showed 7 to 9 MB of old views, and we looked for a leak. After a forced collection only 0.6 MB was left. They were garbage from the cycle that was profiled.

Holding writers back during a checkpoint, and shrinking the filters under pressure, were not tried.

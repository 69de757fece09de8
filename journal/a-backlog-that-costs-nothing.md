# A backlog that costs nothing

It adds to [one-budget-for-the-background](one-budget-for-the-background.md) and [small-posts](small-posts.md).

## The problem

Five nodes on four cores had 2 million monitors, and carried 58,000 events/s for a minute in posts of 25. At 80% of that one was killed.
For 15 s the survivors kept up. Then they fell a little behind, and from there on carried about 30,000. The slowest verdict took 15 s, and a node had 309 MiB of its 256.

Under a closed loop of 4,000 events the same survivors carried 45,000 to 58,000. So the death explains why a backlog began, and **the backlog itself explains the collapse.**

## Where the time goes

These are percentages of the nodes' four cores at `a8956491`, from 9 s of `perf` each, with the kernel. The machine was busy, so only the shares count. An event took about 65 µs.

| | calm | 15 s after a kill |
|---|---|---|
| lookups of cold rows, with their filters | 15.8 | 11.5 |
| merges | 9.4 | 13.5 |
| checkpoints, and the cache of rows | 12.3 | 11.0 |
| scans, for the sifting of the trace log | 2.0 | 2.4 |
| hosts and folds | 9.5 | 9.1 |
| homes, logs and applying entries | 17.5 | 17.2 |
| the loop, sockets and the scheduler | 10.7 | 9.6 |
| syncs of the WAL, and the kernel's threads | 3.7 | 3.7 |
| HTTP, the feed and the trace log | 5.7 | 5.7 |
| the collector | 1.4 | 2.5 |
| copies, the kept log's pages, and views | 0.4 | 4.8 |
| idle, with all events waiting for a sync or a peer | 11.6 | 8.5 |

The survivors compute, and hardly wait. Copies take only 2% for 5 MB/s, so copying whole files in place of rows could gain no more than that, and was not built.
The cold store's floor is [about 15 µs](cold-rows-in-runs.md#roofline), and it took 26. [Cheaper cold rows](cheaper-cold-rows.md) takes that up.

At twice the capacity, 4,500 posts waited in a node. In the runtime's profile they took 19% of the CPU, and the collector 13% more, much of it for their stacks. Each had a goroutine, three timers and two copies of its body.
It joined and left the line in linear time, and was refused after 2.2 s and sent again. Even the error of an unsupported `SetReadDeadline` took 2%.

## What was built

| change | why |
|---|---|
| **A post waits in the express lane,** as a claim with a callback. One sweep in 0.1 s ends the waits that are over, and holds the deadlines for all. | It has no goroutine, timer or parsed events. |
| **Its text is compressed.** | Posts that find the room full are refused at once, and come back soon. With plain text, 10,000 open posts filled it. |
| The line is a heap. | A retried post goes to the front, past thousands. |
| A small post may wait for 3.2 s. | With N posts open, about N over that time come in a second. Those that are not taken are refusals. |
| A connection joins the lane at its first post while others wait. | A backlog opens thousands, and each spent two posts in `net/http`. |

**Leaving waiting posts unread** would need no memory at all. But a retry keeps its place by a hash of its text, and a refusal must name the answers in it, so it was not built.
A first form had a timer for each post, which took 2% of the CPU.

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

Five nodes on three cores, with three for the load, were offered twice what they had just carried. Old and new ran alternately, as `bench/soak --node-cores 3 --post 25 --duration 10s --share 2 fill full full calm`, on a file system in memory.
The new build has all other changes of the day too.

| | `a8956491` | `70b88b1d` |
|---|---|---|
| capacity, thousand events/s | 46, 42, 37 | 68, 54, 59 |
| carried until the backlog was through, % | 58, 66, 54 | 77, 84, 85 |
| the same after the first 5 s | 58, 61, 42 | 86, 96, 94 |
| largest node, MiB | 298, 319, 294 | 217, 212, 207 |

In the first 5 s thousands of connections open. With one core for the load and a capacity of a minute, the share was 64, 74 and 99%. We think that core was full, and did not check. **So the aim of 90% is missed.**

## The repair was starved

With that and [cheaper rows](cheaper-cold-rows.md), the capacity had risen by a third, and a fault at 80% still ended 1.8 to 48 s late. Nearly every run began to fall behind about 30 s after the fault.
The first large merges begin then, and take 10% of the CPU in place of 4. A minute's capacity includes the easy first half, so the second carries about 86% of it. A missing copy costs another tenth, which leaves no slack.

We first tried to make both cheaper, which gained a few percent. **The real fault was that copies were still missing by then.** All of them take about 7 s of a core, and in the first 25 s there was that much to spare. Yet they ran at their floor of 3 MB/s.
The budget counted a node as behind for a second after any round of late commits, and near the capacity those never cease.

While a node sends or takes a copy for a shard that is short, it now counts as behind only if an event has queued there for 0.1 s, or for 0.25 s anywhere. In the first such run, on five cores, the copies took 8 s at up to 67 MB/s.
Other work keeps the old signal, since it has no cause to add to the events' waits.

**We had tried that an hour before, and it had gained nothing.** Nor had a floor that was two or four times as high. Those runs had 1,024 shards, and by their figures each small copy was bound by its round trips and syncs, at about five a second.
So we dropped the right idea until a cluster had 256. In one run of the final rule with 1,024, and a core for each node at half the capacity, no verdict took over 0.8 s, but copies were still missing after 80 s.

## Results

Each cell has three runs. Seven clusters shared 32 virtual cores, each with three for its nodes and one for the load, or five and one where each node had its own. The victim got no events, and was watched for 60 s. No verdict was bad.
Only the kill at 80% in the last two columns, and the last two rows, used a disk. The others used a file system in memory, since five clusters on one disk had stalled together for up to 3 s.

| slowest verdict, s | `a8956491` | cheap waits and rows | and the repair's rule |
|---|---|---|---|
| capacity for the kill, thousand events/s | 30, 29, 31 | 44, 39, 45 | 44, 43, 52 |
| a kill at 80% | over 23, 3.2, over 20 | over 13, 1.8, 48 | 1.9, 0.59, 0.83 |
| a pause at 80% | | 12, 4.0, 32 | 1.8, 0.72, 0.84 |
| a cut at 80% | | over 13, 25, 4.4 | 3.3, 0.74, 1.07 |
| a kill at 70% | | | 0.58, 0.45, 0.57 |
| a core for each node, at 80% of four fifths | | 14, 1.3, 37 | 0.56, 0.55, 0.85 |
| parcels at 20,000/s, the worst of a kill, a pause and a cut | | | 0.139, 0.132, 0.137 |
| a cut that spreads over a zone of 60 processes | | | 0.98, 1.12, 0.84 |

The first two columns ran side by side, and a time limit cut off the runs that say "over". Their load could keep four times as many posts open, by a mistake of ours, which deepened a collapse but began none.
The last column ran 20 minutes later, with some more changes to other parts. Its nodes kept within 235 MiB, and all repairs but one had ended after about 60 s. No run was watched for 180 s.

**The aim of a second at 80% held in five runs of nine.** Three of the misses came in the same minute, and all three caught up again. What stands in the way is the merges' tenth of the CPU, and a grace of 5 to 15 s in which no copy is made.

A million deadlines among 10 million monitors were 4.2, 5.4 and 5.3 s late on 16 cores, against 5.0, 4.5 and 9.8 at `a8956491`. That is no gain, and misses 3 s. The nodes used 11 cores.
On five cores a deadline took about 45 µs, of which checkpoints, merges and the cache of rows took a third. We did not find out what leaves the other cores idle.

## An hour

`bench/soak --live 5000000 --rate 6000 --duration 1h --churn 8m --node-arg=--retain=5m fill soak` ran once, on a build with the cheap waits and rows, and with no beat. It shared twelve cores and a disk with test suites, at a load average of 90 to 190.
Six nodes were replaced. No verdict was bad among 22 million events.

| minutes with no replacement | CPU for an event, µs | largest node, MiB | disks, GB |
|---|---|---|---|
| 1 to 8 | 286 to 345 | 213 to 225 | 2.2 |
| 26 to 32 | 319 to 420 | 227 to 242 | 3.0 |
| 57 to 61 | 294 to 348 | 240 to 246 | 4.3 |

Neither is shown to be flat within a tenth, and the machine was too noisy to say more of the CPU. Each replacement made deadlines about 6 s late.
In minutes 46 to 53 verdicts were up to a minute late, a node reached 274 MiB, and a repair took 209 s. The machine was swamped then, and the nodes got fewer cores than before, but we did not show that this was the whole cause.
So the stalls of 43 to 90 s stay unexplained.

## A host that others wait for

Its limit grew by an eighth in a round, and its weight makes its rounds up to three times as long. So whether it reached its share in ten seconds was luck.
Its steps now grow with its rounds. `TestOverloadFavoursTheHostThatOthersWaitFor` passed in 24 streams of 24, against 20.

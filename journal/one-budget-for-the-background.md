# One budget for the background

It supersedes [a-repair-near-capacity](a-repair-near-capacity.md), the giving way of [copies-that-yield](copies-that-yield.md), and the collector's flood mode.

## The problem

Five nodes on four shared cores had 2 million monitors, and got posts of up to 25 events, at 80% of what they had just carried for a minute. One was killed.
All was well for about 30 s. Then the cluster carried a third of its capacity, and verdicts took 10 to 50 s. A run with no fault at all collapsed too, after 40 s.

Five mechanisms each gave way in their own manner: a merge's rests, a yield that timed its core, standing aside for 30 s, a clock for a repair's 30 s, and the collector's flood mode.
Standing aside only moved work in time, so merges fell due together, when the cluster could least afford them.

**The invariant: throughput never falls as the backlog grows.** Work that events cause is part of their cost and is never put off. All other work gets what is left.

## How we measured

A paced load that falls behind tells little, since everything gets worse at once. So we also killed a node under a closed loop of 4,000 events in flight, which shows the capacity of each second.
Our own machine was so busy that equal runs differed by half. There we compared only profiles, in units of the hosts' folding, which is the same for each event in any state.

| cost of an event, in folds | calm | 20 to 45 s after a kill | its merges |
|---|---|---|---|
| merges geared to new rows, and copies at their least pace | 14 | 26, 30 | 8.6, 10 |
| the kept log has runs of its own | 12 | 27, 28 | 6.5, 7.9 |
| a hurried merge uses no dictionary | 12 | 18, 16 | 1.8, 2.0 |

The calm figures leave out the fifth node, which adds about a sixth.

## What was built

| change | why |
|---|---|
| **Merges are geared.** One works off two bytes for each that comes to its family, or more if its level needs that. The flow is evened out over 4 s. | It then ends before the next is due, in any load, and a minute's capacity includes its merges. |
| **Spare time is one share,** which doubles in 0.5 s and halves in 0.1 s while events queue at any node. | A slow node's own queue may be empty, while it holds up the hosts of others. |
| **The dictionary is optional work.** | It took 22% of all CPU once the large merges began, a minute after a fill. It only saves room: 526 bytes for a parcel in place of 777. |
| **The kept log lies apart,** in a table for each shard, which is cleared at once. | It lay among the monitors, with about twice their flow, so it had them all rewritten that much more often. |
| **Few successors at a time.** | A successor applies every entry long before its copy comes, so a shard paid for both that and the kept log. |
| **A copy gains on the kept log.** | At the least share, a large node's repair would take hours, and the log would fill the disks. This is by computation. |
| **Homes are evened out** between holders, and moves wait for the repair. | One backup inherited all of a dead node's homes. With a core for each node, capacity fell to 55%. |
| **Garbage may grow with what must be scanned,** and a node with shards has 256 MiB. | In a backlog the collector took a fifth of the CPU, much of it for the stacks of waiting posts. |
| **Small posts have a quota,** and wait for it for 2.2 s. | They had none, so 100,000 parsed events waited in the nodes. |
| **A command's calls share their signs of life,** and keep their connections. | Each slow post asked `/readyz` twice a second, on a new connection. Serving connections took 22% of the nodes' CPU. |

## What failed, and wrong guesses

- **Our first budget was worse than none.** It had the gear, a least share of 1/32 for each lane, and one tight quota for all posts. Verdicts took 90 to 105 s, against 53 for `5a0151f3`, and 1.7 for `5a0151f3` with only `--memory 256MiB`.
- **A tight quota makes a cliff.** A post is refused after 0.8 s, and a refusal costs about as much as taking it. So one hiccup of a second began a storm of retries that never ended. That run collapsed with no fault. Waiting must be cheap before it may be bounded.
- **Copies are not the cost of a repair.** Reading and storing them takes under 2% of the CPU, and at 1/32 the whole repair still took only 20 to 30 s. What costs is being short of a copy, and compressing the copies afterwards.
- **A share of a processor is no floor.** Where other programs filled the cores, events were always behind, and each step was timed with its wait for a core. Repairs and handovers of tiny shards then timed out. A part of a copy now waits 0.1 s at most, and its start 10 ms. The results below are from before that.
- We took the kept log for the whole of the merges' rise. Setting it apart gained a quarter of that, and the dictionary was the rest.
- We blamed followers' renewals for 3 to 6% that went on reading catalogs after each kill, and built a short cut. It was the trace log's sifting, which begins at about that time, when the log is full. The short cut is gone.
- A low priority for background threads was [rejected before](copies-that-yield.md), and we did not try it.

## Results

Five or six clusters ran side by side on 32 virtual cores and one disk, so each one's speed depended on what its neighbours did. No verdict was bad. The load had one core, which 32,000 events/s keep 74% busy.

| build | capacity, thousand events/s | slowest verdict at 80% of that, s |
|---|---|---|
| `5a0151f3` | 30, 32, 36, 37 | kill: 53, 63, 65, 65 |
| the same with `--memory 256MiB` | 35 | kill: 1.7 |
| the gear, the spare share and a tight quota, with 128 and 256 MiB | 31; 36 | kill: 105; 105 |
| also a loose quota, the log apart, hurried merges, few successors, and calls that share signs of life | 40; 41 | kill: 1.4; pause, with the old calls: 0.99 |
| also even homes, and copies that gain on the log | 39 | kill: 0.65 |
| also [the changes for zones](a-cut-that-spreads.md), for 180 s | 41, 51, 51; 43, 51, 52 | kill: 22, 67, 61; pause: 30, 67, 67 |
| also a longer wait for small posts, on a host that was starved | 17, 17, 16; 17 | kill: 27, 24, 20; pause: 28 |
| the same on a quiet host, with two cores for the load | 42, 44; 41, 45 | kill: 6.7, 11; pause: 1.0, 17 |

That last build was also killed at lower shares, and watched for 90 s. At 70% the slowest verdict took 0.8 and 1.8 s, and at 60% 0.6 s twice. With a core for each node, at 50%, it took 0.7 and 2.0 s.
At 80% a repair gave 2 to 4 shards a second their copies, so it would end in about five minutes. We saw none to its end.

**The aim of a second at 80% is missed.** It held in three runs, at capacities of about 40,000, and never above 42,000. At 51,000 the load's one core is full too.
Under a closed loop, the survivors carried 85 to 90% of the calm rate on shared cores, and 62% with a core for each node. On the starved host they carried 70%.
So 80% is on the edge on shared cores, and beyond it otherwise. With a core for each node, 80% of what four nodes carry gave 123 and 126 s, and four such nodes with no fault fell behind after 40 s too.
The kept log and its extra spare are the largest cost that is left. A minute's capacity also still flatters, since the tables grow.

What did change is the fall. 40 to 60 s after the kill, `5a0151f3` carried 5,000 to 8,000 events/s, and this build 20,000 to 27,000. On the starved host it carried the same rate under a backlog of 25 s as under none.

| twice the capacity | share carried, % |
|---|---|
| small posts, `5a0151f3` | 7 |
| they wait 0.8 s for a quota of 1.6 s | 51, 47, 36, 34 |
| **they wait 2.4 s for a quota of 0.4 s** | 79, 67, 77 |
| the library, on two cores, with a bystander's p99 of 232, 190 and 209 ms | 117, 99, 84 |
| the library of `5a0151f3`, on three, with 136, 124 and 152 ms | 116, 128, 125 |

About 14,000 posts were open at once, and the load's three cores were full. The wait that was kept is 2.2 s, since that is how long one notice holds deadlines back.
A bound on a command's open posts would have ended the refusals in this test, but no other sender would gain, so it was not built.

A million deadlines among 10 million monitors were 4.8 s late, with a p99 of 59 ms for other keys, against 5.7 s and 76 ms. That is one run of each on 16 cores, and misses the aim of 3 s. No hour's soak was run.

# A handover has no time limit

**Problem.** SIGTERM is how machines are removed, and their disks are often deleted right after. Three limits ended a handover early, each with exit code 0:
about 1.5 s with no leader, 20 s in which no seat moved, and 25 s in all. An outside check stalled three voters of seven nodes for 4 s, and stopped both holders of some shards
meanwhile. Their monitors were lost with no warning. On a large store a node gave up after a third of its seats.

| option | why not, or result |
|---|---|
| a longer limit, or a flag for it | Any fixed limit is wrong for some store, and the supervisor already has one. |
| never give up | A node that is cut off, or the last of its cluster, would never stop. |
| **go on while shards move, and give up loudly** | Chosen. |

The leader no longer lets a node go that has seats while two others could take them. It also keeps a node that lost its seat earlier, as long as that shard lacks two holders.
The node itself gives up after 30 s with no leader, or 5 minutes in which no shard left it. It then exits 1 and names the cause.
Both times are judgements, and were not tuned. A single shard whose copy takes over 5 minutes ends the handover with exit code 1.

**Stopping a whole cluster is no failure,** though nothing is handed over. A node tells the cases apart by the view. If fewer than two other holders are up or down, it exits 0 and warns that its disk is needed.
If the missing takers are down, it exits 1. So a node that crashed in the last hour can make a planned stop of all nodes end with 1, which errs on the safe side.

**Rollouts.** We weighed a Kubernetes startup probe that waits for full copies. It would leave a cluster of two surviving nodes with no ready pod.
A stopping pod that stays until its shards are verified elsewhere gives the same safety, so the manifest only allows it two hours. The manifest has still not been run.

**Result.** In the same check, both nodes exited 0 after 4.4 s, and 0 of 2,000 monitors were lost. In the control group's tests, a handover whose shards finish a minute apart runs for over ten minutes and ends cleanly.
A large real store was not tried again.

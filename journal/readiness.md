# When a node says that it is ready

**Problem.** A node was ready from its admission until it stopped. An outside check cut one of five nodes off. After 35 s its `/readyz` still gave 200 and its posts 503,
so a load balancer kept sending to it, and no shipped alert fired. A node whose disk hung raised no alert either.

The hard part is the other direction. A cause that every node sees alike takes a whole fleet out of its load balancer, and turns a partial outage into a full one.

| option | why not, or result |
|---|---|
| not ready without a leader | Shards go on without one, so losing most voters would take every node out. |
| not ready after some events were told to retry | One lost shard does that on every node. And a node that gets no events has no evidence, so it would flap in and out. |
| a lookup of a random key as a probe | It tests the real path, but samples shards, so it flaps when only some serve. |
| **ping up to eight shard holders, and read the view** | Chosen. The other three were weighed on paper only. |

A node is unfit if half or more of the holders that it counts are silent, if its sync has hung for 2 s, or if no shard serves with all its members in reach.
Acknowledged events overrule the last of these. Pings are answered on the peer's main loop, and take the way round a bulk frame. They are counted in rounds of 750 ms and not timed,
so a pause of the node's own process is not held against its peers. A goroutine beside the loop notices when the loop itself does no round.

**Reporting is not refusing.** We expected a node with a hung disk to fail its posts. It answered 200, since a host commits at other nodes' disks.
A service that has only its own machine's node is better off if that node tries. So a node refuses events only when no peer answers or its loop is stuck.
It then also ends its streams, which makes client libraries of `fd5eef8` dial again.

An idle node wrote its clock every 10 s, which was too seldom to notice a hung disk in time. It now writes it every 2 s.

**Figures.** Five local nodes on a busy machine, with `/readyz` polled every 50 ms. A relay held one node's peer traffic, or `strace` delayed its `fdatasync`.

| fault | 503 after, s | 200 after its end, s | 503s at the other four |
|---|---|---|---|
| cut off | 3.4, 3.1, 3.6, 3.4 | 0.7 to 0.8 | 0 |
| hung disk, idle node | 2.5, 2.5, 2.6 | 0.8 | 0 |

Under `rove load --full-speed` for 8 s, none of 990 probes got 503. The pings' cost in a large cluster was not measured: a node sends about 21 frames a second for them.

**What it misses.** A node that reaches more than half of the holders stays ready, though keys of the others wait.

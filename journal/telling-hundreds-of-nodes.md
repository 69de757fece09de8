# Telling hundreds of nodes of a change

## The problem

On [400 one-core machines](equal-machines.md), two things went wrong with the control group. A cluster whose nodes all started at once never formed. And under load its leader was named slow,
handed over, and its successor was named in turn, about every 31 s.

## Where the time was not

We suspected the planner. Timed alone, with three zones and 1,024 shards:

| the leader's step | 400 nodes, ms | 900 |
|---|---|---|
| a tick of failure detection | 0.02 | 0.07 |
| working out a view that does not change, about once a second | 1.3 | 1.8 |
| the same with teams drawn again for one node | 4.4 | 14 |
| teams for nearly all nodes, once when they join | 16 | 64 |
| encoding the whole view for a new node | 1.0 | 1.4 |

That is too little. So we counted frames, which cost those machines about 0.1 ms each with their acknowledgements:

- Each change went from the leader to every node, and changes could follow each other every 0.1 s. That alone could fill its core.
- A home repeats a shard's report every 150 ms, so a large move could bring the leader thousands a second.
- A node that was not yet admitted asked all three seeds ten times a second. For 400 that is 4,000 frames a second at each seed, each with an answer.

## The changes

| change | other options, on paper |
|---|---|
| The leader sends a change to about √n nodes, which pass it on. Neighbours in the ring get it from different nodes, so one that is not told sees from its neighbour's next beat that it is behind, and fetches. | Sending to a few nodes each tick bounds the leader's work too, but the last node of 900 would hear of a failure a second late. Two tellers for each group would double the frames, for a delay of 0.14 s that is rare. |
| A node sends its reports at most once in n ms. The first goes at once. | |
| A new node waits a quarter of the time that it has been waiting, up to 2 s, before it asks again. Seeds and former members do not. | |

They were not tried one by one. With all three, 400 nodes that started within a second were all up, with every shard copied, after 15 s. On the way the lead moved once, and 47 nodes were taken for dead for a moment.
The leader then stayed the same through three runs at up to 100,000 events/s, and was never named slow.

## Up is not yet spread

We took that for a ready cluster, and began the next two runs 22 s after the start. Both stalled, and the load gave up after 15 s without an answer. Two seeds had dropped 650,000 requests each.
Our reading is that nodes which were taken for dead while they joined had put off all moves for 10 s, as after any failure. So the seeds still had most shards when 400 hosts began to flood them.
Moves now go ahead while any node has eight times its share of homes. The next four clusters, loaded after 32 s, all served, but we did not try 22 s again. A few one-core holders still can't serve hundreds of flooding hosts.

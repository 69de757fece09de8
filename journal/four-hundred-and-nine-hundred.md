# 400 and 900 machines

The figures are in [the manual](../docs/operating/many-machines.md). [The last such runs](equal-machines.md) had found an evenly busy fleet full at 88,000 events/s, and waits of 20 s. This entry says what changed that, and what is still wrong.

## Method

`c3146cc` and `fd5eef8` each had a cluster on the same 400 machines, and both stayed up. The load went to one and then to the other, in the order new, old, old, new, new, old for each rate.
So each run had an idle cluster beside it, and nodes that one run had shown to be slow were still known in the next. Both were driven by the new `rove load`, with `--window 2048` while it populated.
Each of 24 load machines read its part of the verdicts at its own node, none of which was the burst's. The round trip is the time for which a TCP connection to a closed port was refused, 1,900 times from ten machines.

- One run of `fd5eef8` at 33,000 events/s is left out. Thirteen load machines were late with populating and gave up, so it had under half the rate. Its p99 was 50 ms.
- The clusters of 25 and 100 ran side by side on separate machines, while 524 more machines were being started.
- At 900, one load machine of the first run could not subscribe, so that run had 74,000 events/s and not 75,000. A run with 3,600 shards was planned, and left out for time.

## What changed

| change | its own gain |
|---|---|
| [Hops go through the home](hops-through-the-home.md). | A quarter to a half of the p99 on 64 machines, and 6 to 9% of the packets. |
| [TCP's acknowledgements are delayed again](special-mechanisms-of-a-node.md). | 4 to 7% of the packets on 64 machines. We had deleted that after a trial on loopback. |
| [The leader tells few nodes of a change](telling-hundreds-of-nodes.md). | The lead no longer moves every 31 s. |
| [Waiting hosts remind a late shard less often](crowds-of-waiting-hosts.md). | Shown only in the simulator. No verdict of ours in these runs took over 1.1 s, but for the burst and the last run on 900. |
| [The grid is gone, and slow relays are polled less often](relays.md#on-real-machines). | About a tenth of the median. |

A first cluster of 400, with the first four changes, some in an early form, had a p99 of 209 ms with even depots against 138 for `fd5eef8`, and 192 against 960 with uneven ones.
So which release is ahead with even depots depends on the day's machines. Ours sends about a sixth more packets, for its relays, spares and appeals, and gains where more machines are sick.

## The burst

Other keys' p99 rose from 0.16 s to 1.4. In the median load machine's series it was 0.9 s two seconds into the burst, and 2.2 s two seconds later. That was before the kill, so the burst is the cause.
On the first cluster, without a kill and with a shorter burst, it rose from 160 ms to 536, but mostly at the two load machines whose subscribers were on or next to the hot machine.

We do not know the cause. The hot machine took only 1,400 events/s over the run, and a machine among 100 takes four times that. It was the first seed, and so probably a voter or the control group's leader.
Hosts are also slow to repeat themselves at this size, up to 0.7 s. Those are the two things to try first.

## What breaks first at 900

Packets. An event takes about 17 on the nodes' machines, in and out, and the machines spend three quarters of their busy time outside the node. Per machine, 225,000 events/s on 900 is 100,000 on 400, yet the
median machine was 75% busy against 62%, and the p99 was 1,031 ms against 181. The machines lost more to their hosts there, 11% against 4%, which is part of it.
By the end of that run, 113 nodes had no home, and were 90% busy at the median. Those with one were 71% busy, and those with two or three about 80%. So takeovers had moved homes from the weakest machines, and the others had little room.

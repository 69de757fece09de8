# Forwarding on real machines

## The questions

These were written before any machine was started.

1. How many frames a second can a holder exchange with hundreds of hosts before its round trips suffer? That sets when frames should go through gateways, and how often a link should send.
2. Does the cluster still fall behind with idle holders, as [it did on 500 machines](where-the-time-goes.md), now that the hosts' limit has changed and only holders forward?

One machine can't answer them. Its packets cost a few microseconds and never queue, and the model's price for a packet is a guess that these runs are to check.
Half the earlier size is enough: 24 holders and 231 hosts give each holder the same events at 55% of the rates, and up to 11,000 frames a second. No sleeping monitors are needed.

## The first runs

Twenty-four machines with six cores held the shards, and 231 with one core each ran a node without shards, 226 of them with the load. The method is that of [the earlier run](where-the-time-goes.md#method), with 3,000 rules.
The median machine lost 2 to 8% of its cores to its host, and a bare round trip took 1.7 ms, with a p99 of 7 to 28. So these machines were quieter than the 500, and only the rows below compare with each other.
Each row is one run of 20 s, and all 22 million verdicts were right. "Gateways" is the first build of [the forwarding layer](one-forwarding-layer.md).

| build | events/s offered | a verdict's median and p99, ms | the holders' and the hosts' µs an event | a holder's frames a second | takeovers a second |
|---|---|---|---|---|---|
| `12a2a419`, with the ferry and hubs | 55,000 | 42, 113 | 111, 278 | 3,500 | 3 |
| | 550,000 | 270, **5,624** | 23, 75 | 3,000 | 50 |
| | 1,000,000, of which it carried 779,000 | 6,836, 16,671 | 22, 77 | 2,700 | 58 |
| gateways, which sparse nodes don't use | 55,000 | 46, 125 | 82, 252 | 3,400 | 4 |
| | 275,000 | 67, 122 | 29, 71 | 7,200 | 0 |
| | 550,000 | 72, 147 | 20, 47 | 7,600 | 2 |
| | **1,000,000, all carried** | **68, 228** | 19, 33 | 9,600 | 2 |
| the same, with all frames through gateways | 55,000 | 59, 112 | 107, 259 | 6,400 | 0 |
| with all frames direct | 55,000 | 47, 101 | 80, 259 | 3,300 | 3 |
| | 550,000 | 70, 218 | 23, 57 | 14,500 | 29 |
| with links that send 2.5 times as often | 550,000 | 68, 162 | 24, 52 | 13,400 | 3 |
| with `--beat 0` | 55,000 | **12, 48** | 196, 346 | 7,700 | 2 |
| | 550,000 | **45, 103** | 29, 66 | 9,300 | 2 |

1. **A holder bears about 10,000 frames a second.** The median round trip between holders was 1.9 ms at 9,600 frames, 2.9 ms at 13,400 and 5.8 ms at 14,500, while over half of their cores were idle.
2. **The collapse was the ferry's and the hubs'.** The change to the hosts' limit had not cured it: `12a2a419` has that, and still falls behind with its holders 70% idle. Its one-core hosts passed on 3.8 frames for each event. With no forwarding at all, the same machines kept up with 550,000.
3. **The beat is now the largest part of the wait.** It adds 45 ms or more to the p99, and saves 30 to 60% of the holders' CPU.

The two runs at 55,000 with p99s of 125 and 101 ms sent their frames in the same way, so a single run's p99 is good to about a quarter.

## The second questions

These too were written first, and take the same machines.

3. With a shorter beat in large clusters, is the p99 under 100 ms by default? Does it stay so when links send as seldom as they would among 1,000 nodes?
4. Gateways are holders. At peak traffic, how long do verdicts wait when one loses its power, when a zone's holders are cut off, and when three are replaced? On one machine a dead node's kernel still answers, and the survivors get its cores.

## The second runs

These had new machines of the same sizes, and a build in which a large cluster's beat is 20 ms, or about 10 where frames are forwarded. Its hosts also doze and keep less.
The holders were noisier than the first: the median one lost 2 to 6% of its cores, and the worst 30%, so that it was given no homes. Each row is one run, and all 22 million verdicts were right.

| case | seconds | a verdict's median, p99 and longest wait, ms | the holders' and the hosts' µs an event |
|---|---|---|---|
| 55,000 events/s | 20 | 32, **74**, 401 | 100, 333 |
| 550,000 | 20 | 51, 108, 513 | 27, 60 |
| 550,000, with links that send half as often, as among 1,000 nodes | 20 | 64, 141, 524 | 26, 56 |
| 1,000,000, all carried | 60 | 61, 235, 2,595 | 21, 41 |
| 55,000, and for 8 s ten times the mean at one machine | 20 | 27, 62, 189 | |
| 55,000, and three holders are killed and replaced by empty ones | 45 | 37, 95, 415 | |
| 550,000, and one holder is cut off and loses its power | 40 | 52, 142, **1,275** | |
| 550,000, and a zone's eight holders are cut off for 15 s | 45 | 54, 302, **6,070** | |

3. **At the ordinary rate the p99 is under 100 ms, and at the peak it is not.** The shorter beat took about 40 ms off the p99, and costs a quarter to a third more CPU at 55,000 and 550,000.
   At a million the 24 holders had nearly twice the load that the target gives to 42, and the noisy ones lost their homes again and again. A slow holder's homes all went to one partner, which then had 22 where the others had 11.
4. **No fault made the cluster fall behind, but the longest waits miss their goals** of 1 s for a machine and 2 s for a zone. In the zone's case, the p99 was over 0.5 s for only two seconds after the cut, while a few verdicts came 3 to 6 s late.
   We first blamed hosts that had lost both gateways. The counters point to one starved host instead: it lost 35 to 42% of its one core throughout, and was the only one of 231 with a queue or a repeated event. The same cut takes 0.9 s in the simulator.

A host took 58 to 68 MiB, where the first runs' took 91 to 100. At 240 events a second it took 0.08 core, and the goal for 100 is 0.03.
The zone's hosts stayed connected, since a sender that is cut off can get no verdict.

# Relays for busy nodes

## The problem

On 400 real one-core machines with uneven depots, the p99 was 450 to 1,000 ms. The two busiest machines were full at about 1,800 events/s, with 20,000 TCP
segments a second each, while the node itself used 0.14 core. Such a host talks to hundreds of peers, so nothing batches. At full speed the same cause halved
a machine's share from 25 machines to 100.

## Making the simulator show it

Computation took no simulated time, so the simulator knew no such limit. With `bench/model -packet 50us -round-trip 2ms`, each node has one core and inputs wait for it.
Charging for frames alone gave no collapse: the busiest host took 4,200 events/s with a p99 of 14 ms, since it had well under half the real number of packets.
So a frame also costs an acknowledgement at both ends unless the two nodes are talking, and senders' packets are charged too. At 50 µs the host is then full at about 3,000 events/s.
At 85 µs it is full at 1,800, like the real ones, so both prices are given. The model has no background stalls, and its tails are shorter than real ones.

All figures below are simulated, from single runs of half a second, and every verdict was checked. The options and failures were measured as the code grew, so compare only within a line. One subscriber follows all verdicts.

## Results

| p99 in ms | no relays | relays, 50 µs | relays, 85 µs |
|---|---|---|---|
| 400 nodes, 100,000 events/s, even depots | 153, from the subscriber's node | 14.7 | 21.5 |
| the same with the default skew; the busiest host has 3,300 events/s | 149 | 17.0 | 30.4 |
| 100 nodes, of which one has 7,200 events/s | 241 | 30 | 101; 42 with another seed and 6,800 events/s |

The first column is at 50 µs. Skew costs 1.16 times at 50 µs, and 1.4 times at 85. The host with 7,200 events/s has 4,400 peer frames a second and uses 0.63 of its core
at 50 µs. At 85 it is full, and its senders' packets alone take a third.

With 100 nodes at 25,000 events/s, a skew of 1.4 takes the p99 from 11.4 to 14.5 ms where hops never return. Where most events decide something it goes from 20 to 31 ms,
since the busy hosts' deciding frames then pass relays too.

| even depots, near full speed, 50 µs | p50, ms | the busiest node's core |
|---|---|---|
| 25 nodes, 9,000 events/s each, direct | 55 | 0.97 |
| 100 nodes, 9,000 each, direct | 322 | 1.02 |
| 100 nodes, 9,000 each, in a grid | 138 | 0.94 |

These runs offer a fixed rate for one second, so they do not show the most that either size can sustain.

## The options

| option | result |
|---|---|
| Relay everything, as soon as a node is busy | The host with 3,500 events/s among 100 nodes used 0.46 core in place of 0.81, but the p99 rose from 16 to 25 ms. A deciding hop crosses a relay three times. |
| Relay only what no verdict waits for | It adds almost nothing to the p99, but the host with 7,200 events/s stays full: 128 ms against 26. |
| **Both, one after the other** | Chosen. |
| A fixed grid for everybody | Not built. A quiet node's messages do not batch either way, so it would double their frames. A grid is used only once iterations are long. |
| Poll every 1, 2 or 3 ms | With 7,200 events/s: a p99 of 23, 26 and 29 ms, for 0.99, 0.76 and 0.68 core. Polls and receipts are now held to 4,000 frames a second. |
| Hold unhurried frames for 8 ms, not 4 | 0.67 core in place of 0.81, but a p99 of 20 ms in place of 16. |
| Count a node as strained from 10 frames an iteration, not 20 | With 400 nodes and the default skew at 50 µs, 27 ms in place of 19. |
| Keep the feeds' own relays | They did the same job for pages only, and left a silent relay after 80 ms. They are deleted. |

The relay answers the hub's poll, and has no timer of its own. That one exchange carries both directions, shows within a few milliseconds whether the relay lives, and lets TCP's acknowledgements ride along.
With a frozen, dead, mute or late relay, the slowest verdict of `TestNoRelayHoldsUpAVerdict` takes 15 to 17 ms, and no shard changes its leader.

Other nodes' hosts allow a hub 8 ms more. Without that, 92% of hops were direct in place of 99%, and there were twice as many appeals.

## What failed

- **Counting frames is not enough.** A full node's iterations grow long and batch, so its count falls and it never reaches the limit. Long iterations are now a sign of their own, and a node never gives up relays during them.
- **A relay stopped bundling when polls came late.** It fell back to passing each frame on at once, just when the hub was short of time, and the hub never recovered. It now keeps to one bundle in two of the hub's real periods. With a limit on polls, that took the p99 from 450 ms to 53.
- **Telling all peers of a change at once** made the relays that passed the word on late, which caused more changes. With 400 nodes that gave 20 late relays and 31 takeovers in a calm run, and none once peers were told with their next frame, and a large cluster's hubs had at least four relays.
- **Advice overtook advice** when two relays failed together, and a peer went back to a dead one. It now has a serial number.
- **The grid alone did not help the wait.** It halved the CPU for each event, but nodes still rested for 20 ms between iterations, as for 99 peers, and the median stayed at 270 ms. Resting by the number of neighbours gave 127.
- **Resting less did not help a lone hub,** whose p99 rose, so only a grid does that.

## On real machines

These are one-core machines that lost up to half their core to their hosts. [The method](hops-through-the-home.md#method) switches options within one run, here every 3 s, and each row has about 76,000 verdicts.

| 400 machines, 100,000 events/s, uneven depots | p50, ms | p99 | packets an event |
|---|---|---|---|
| relays as above | 46 | 228 | 17.1 |
| no relays | 34 | 637 | 15.4 |
| none below 3,000 frames a second, however strained | 55 | 303 | 17.6 |
| **a poll every 6 ms** | 41 | 217 | 16.8 |
| never count a member as late | 51 | 321 | 16.6 |
| send each awaited entry to a spare at once | 57 | 314 | 19.3 |

So relays cut the tail to a third, and cost the median a third. A hub now polls at half its receipts' usual time, between the old period and 6 ms, so that a quick network keeps its quick polls.

**The grid is deleted.** `b430ab0` still has it. On 64 machines at 28,000 events/s its median was 58 ms against 50 without, and at full speed it carried 208,000 events/s against 215,000, in single runs.
It had fewer neighbours, but rested less, and so sent as many frames. A trial on 400 machines was spoilt by a late start.

We then looked for another way to keep a machine's share of full speed, which fell from 10,100 events/s on 16 machines to 3,400 on 64. Each row is one run of 12 s on a new cluster of 64.

| | thousand events/s | frames an event |
|---|---|---|
| rests of up to 20 ms, as before | 259, and 215 in the run above | 0.59 |
| up to 60 ms | 268 | 0.57 |
| up to 2.5 ms | 187 | 0.88 |
| short rests, and a gap of up to 96 ms between frames to a peer outside the team | 287 | 0.42 |

The last gains a tenth, which is less than two runs of the first differ by, so it is not kept. At full speed these machines spend about two thirds of their time on packets and on their hosts, whatever the rate.

Taking work from busy machines sooner did not help either. With 20 s for each turn, the p99 on 400 machines was 281 ms as it is, 298 with no node ever named slow, and 568 when a node lost its seats at once for
waiting half as long again as the others. The rest of the fleet was too full to take the work.

## What is not known

The limits are counts of frames, not measured costs. A large machine on an ordinary network could afford more, and pays a few milliseconds for relays that it does not need.
A hub's patient commit may be overtaken by the next host's commit if the two events are only milliseconds apart, which costs a second fold. That was not measured.

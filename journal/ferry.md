# The ferry

## The problem

In a cluster of 100 nodes or more, nearly every message between a host and a home had a packet of its own, and most of those had a bare ACK too.
The ferry replaced that, and [the relays](relays.md) with it. Rows of √n nodes took turns as carriers, who passed messages on in three legs in each round. [Gateways](one-forwarding-layer.md) have since replaced it.

All figures are single runs with every verdict checked. Real ones are from shared virtual machines whose speed changed by a third between runs, so trust the counts more than the times.

## The census and the floor

At 33,000 events/s on 100 nodes, `bb9736ec` takes 7.1 segments an event. At full speed, the build before the ferry took 3.0 frames, 1.2 bare ACKs, 0.25 syncs and 2.7 wake-ups.
At 190 events/s a node, sending was 21% of the CPU, syncs 13%, waiting for input 10%, the Go scheduler 7% and ticks 6%. Handling all peers' messages was 9%.
`bench/model` now prints frames by cause.

A verdict needs nine segments and three syncs: commit, two appends, two answers, done, push and two ACKs. With one event in twelve deciding, that is 0.75 segments and 0.25 syncs an event.
Rounds of 24 ms add 125 frames a second for each node, which is 0.38 an event at 330 events/s and 0.13 at 1,000. Senders add their own.

## Results

These are 1,000 simulated one-core nodes at 250,000 events/s, with one reader of all verdicts (`-packet 10us -round-trip 1ms -for 500ms`).
Cells are frames and syncs an event, computed µs, and the p99 in ms. Where the ferry can run, a parcel lives 10 s. Elsewhere it lives 1 s, which adds a few hurried commits.

| shape | relays | relays, 125 holders | ferry | ferry, 125 holders |
|---|---|---|---|---|
| returning | 4.44, 0.70, 335, 10 | 3.90, 0.34, 275, 11 | 1.71, 0.43, 180, 19 | 1.51, 0.30, 153, 21 |
| onward | 4.53, 0.70, 340, 10 | 3.97, 0.34, 277, 11 | 1.80, 0.43, 184, 22 | |
| deciding | 7.54, 1.81, 596, 22 | 6.43, 0.80, 411, 23 | 8.54, 1.76, 610, 191 | 7.23, 0.76, 418, 76 |

The median node of the first row falls from 0.076 core to 0.041, and bytes rise from 428 an event to 825.
**The last row is a loss.** Its reader gets 150,000 pushes a second, and all those of a round meet at one carrier, where eight relays shared them.
Senders to such a hub now go through their own carriers too, which took the third cell of that row to 8.00, 1.79, 611, 33. The other cells are from before that.

On real processes:

| run | build | events/s | µs an event | segments | p99, ms |
|---|---|---|---|---|---|
| 100 nodes on 20 cores, full speed | before the ferry | 81,000 | 235 | 4.0 | |
| | `bb9736ec`, on a host that withheld CPU | 56,000 | 291 | 4.1 | |
| | ferry and 12 holders | 180,000 | 93 | 0.47 | |
| | ferry, sent once, with rests of 2 ms and one lane; not the default | 213,000 | 87 | 0.77 | |
| 34 nodes on 5 cores, full speed | `bb9736ec` | 26,000 | 170 | 2.3 | |
| | ferry | 48,000 | 94 | 0.88 | |
| 100 nodes on 24 cores | an early ferry, with rests of 2 ms; not the default | 33,000 | 304 | 3.9 | 30 |
| | ferry, on a host that withheld CPU | 33,000 | 520 | 5.0 | 82 |
| | ferry and 12 holders | 33,000 | 372 | 3.9 | 25 |
| 32 nodes on 5 cores, onward | before; ferry; and 6 holders | 4,000 | 740; 660; 510 | 9.2; 7.5; 6.2 | |
| the same, deciding | the same | 4,400 | 836; 839; 653 | 11.8; 13.0; 10.5 | |
| 5 nodes on 4 cores | before; after | 15,000 | 143; 158 | 3.5; 3.6 | |
| the same, full speed | the same | 92,000; 106,000 | 29; 30 | 0.1 | |

The three changes of the fourth row were not measured apart.

## Why the prototype saved no CPU

On 32 real processes, it took frames from 3.9 an event to 2.3. But syncs went from 0.57 to 0.61, and wake-ups from 6.0 to 5.9, and those are most of the cost.
The events that seemed acknowledged twice are about as many as the clients sent again, 2 to 4%. A client hands all that it has in flight to a second node when one answer is late, and that happened with the ferry off too.
Its tripled p99 did not show again, on a machine that was too noisy to tell. One cause is plain from the code: a client stopped being deferrable at 32 events in flight, and so hurried them all. The limit is now 512.

## The rival: few holders

"Give seats to one node in eight of a large cluster" has it, and the next commit takes it out. It is the only design that helps events that decide, by a fifth to a third, and it adds to the ferry's gain.
But its holders took 0.35 core where the others took 0.03, and they store eight times as much. Placement can't know which machines have that room, so it stays the operator's choice, with `--no-shards`.

## What failed, and what each fix gained

- **Bypassing a late peer.** The relays' rule sent a pair direct when a ping was quick and a request slow. At full speed that was most pairs, and the ferry gained nothing. Waiting longer where rounds are long took frames from 1.65 an event to 0.53.
- **Rests fed the rounds.** Slow commits made long rests, which delayed each leg. Capping a hub's rest took a simulated median from 310 ms to 52.
- **Hubs with few peers,** and homes that are only busy, sent their bytes six times for nothing. With one holder in eight, an event took 5.4 frames.
- **Lone hubs at 1,000 frames a second** cost the others more than they saved: 12 hubs of 100 raised bundles to 0.99 an event. The limit is now at least 2,000.
- **Going direct when echoes were only late** fed an overload. Not doing so took a simulated median from 334 ms to 70.
- **Waiting for every missed frame** let one frozen sender lengthen all rounds. With a fifth of bundles 40 ms late, bundles fell from 12 a round to under 3 once hopeless misses were ignored and fewer late requests went direct.
- **Counting only another host's commit as following soon** put scans of call chains on the ferry. That saved nothing, and raised their p99 from 5 ms to 13.
- **Counting long iterations toward being a hub** was a wrong guess at the next point, and made it worse.

## What is not known

Among 48 simulated nodes with packets of 100 µs at 100,000 events/s, the p99 is 94 ms if senders wait, but 184 if they don't, with twelve times the appeals. With relays it was 366. Not deferring commits at hubs barely changed that, and the cause was not found.

Clients that linger send 0.56 data segments an event in place of about 0.95. Carriers that stay for four rounds took bare ACKs from 1.18 to 0.95 in one noisy pair of runs.
A key whose every event decides on a new machine still sends its whole state at each hop: the deciding shape takes 1,000 bytes an event without the express. Deciding events go direct, so a host still connects to every holder.

An idle node of 40 took 20 millicores, of which a quarter was the runtime interrupting its waits. Waits of 9 ms saved a tenth. Giving the processor up ("Give the processor up while a quiet loop waits") cost a fifth more.

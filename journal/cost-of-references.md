# What references cost the nodes

**Problem.** In an ordinary mix of calls and transactions, references should add under a tenth to the nodes' CPU. The first working version added 13 to 26%.

## How it was measured

`bench/references` sends orders through six services with the Go client, to three real nodes on three cores. A third of the steps follow a transaction, half of which wrote the step before, and a tenth follow a large response.
So 0.43 of the events ask. That mix was fixed before the first run. The writers are stand-ins that speak the real frames on streams of their own, and the relay takes 0.5 ms to reply. Every verdict is checked.

Other work kept the 32 cores at a load of 40 to 100. Windows with and without references therefore take turns, and the figure is the ratio of their sums. Single pairs vary by ten points either way, and a figure below is good to about three.

| design | events a second | CPU added | median verdict, without and with |
|---|---|---|---|
| each question at once | 2,000 | 14% | 3.0 and 4.3 ms |
| | 10,000 | 13% | 4.3 and 5.5 |
| | 15,000 | 26% | 4.8 and 8.0 |
| and a smaller cache (below) | 10,000 | 17%, 15% | 4.3 and 4.8 |
| and the writer's node gathers for 2 ms | 10,000 | 14% | 5.2 and 7.4 |
| and the writer's node gathers for 5 ms | 10,000 | 15% | 4.8 and 7.5 |
| and questions ride with other frames for 2 ms | 10,000 | 16% | 4.0 and 4.9 |
| and they ride, and the writer's node gathers for 4 ms | 10,000 | 12% | 4.3 and 6.4 |
| and the asker gathers for 5 ms | 10,000 | 11% | 4.3 and 6.9 |
| and the asker gathers for 10 ms | 10,000 | 10% | 4.9 and 8.1 |
| one allocation for an inquiry, each question at once | 20,000 | 13% | 7.2 and 10.9 |
| and the asker gathers for 5 ms | 20,000 | 13% | 6.3 and 10.8 |
| **and the asker gathers for 10 ms (chosen)** | 2,000 | 7% | 4.2 and 6.4 |
| | 10,000 | 9% | 3.9 and 7.3 |
| | 20,000 | 9%, 12% | 4.9 and 9.8, 7.7 and 12.6 |
| the same, with every event asking | 10,000 | 2% | 5.7 and 15.0 |

So the target is met up to 10,000 events a second, and at 20,000 the cost is about a tenth. The price is 2 to 5 ms on the median verdict.

The trials are the commits "Try gathering questions at the asker and at the writer's node" and "Try letting questions and replies ride with other frames".

## What was learnt

- **The frames of questions were not the cost,** which was the first guess. Riding with other frames left the count of frames where it was, at 0.89 an event against 0.76. Most likely the extra ones come from events that arrive together
  and are then folded apart, as their replies come one by one. Gathering at the asker puts them together again, which would also explain why the cost almost vanishes when every event asks.
- In a profile of the first version, writes to the writers' streams took 7 of 29 points at the relay's node, and the collector 4. The cache had kept every note. It now keeps empty ones as bits, and a small note only if a chain leads to it.
  Neither that nor the single allocation gained more than the noise by itself.
- Sending at once whenever an event can decide a verdict kept the median at 4.5 ms, but gave back the gain (24% in one short run), since a third of the events can.
- Questions within a chain never wait, or a cold chain of 1,000 notes would take 10 s.

*Not built:* ask only when a verdict needs it. A sure match needs no note, so most questions are wasted. But an answer with news would then have to add edges to events that are already ready, and that means folding the key again.

## Under faults, at 10,000 events a second

| fault | result |
|---|---|
| The relay's node is killed, among five | All verdicts are `satisfied`, the slowest after 342 ms. |
| The relay is silent for 10 s | All are `satisfied`. Over a third of the events wait in their monitors, and the nodes use 21% more CPU. |
| The relay is silent for 20 s, which passes half of `--pending-timeout` | 7,648 of about 172,000 are `inconclusive`. None is wrong or missing, and the nodes use 47% more CPU. |

`bench/references` is no longer in the tree. Commit `528fe4b7` has it.

# First arrivals go to the home

**Problem.** Two expected failures showed a needless `overdue`.

- The rounds of the watermarks told every node of every refused event, as far as they had room: 1,024 events, or 512 among over 16 nodes, or 16 in an overload.
  A timely answer past that counted from its retry at another node, unless its first node had a copy. A body that gets 429 leaves none.
- A node that had kept pausing for 6 s was never waited for again.

## Where the stamp meets the retry

| option | finding |
|---|---|
| Rounds spread each event once, and page through them. | On paper. Every node still gets every refusal, so a node's memory and traffic grow with the cluster. |
| The sender carries the stamp. | On paper. A plain retry by `curl` or a released client would not. |
| A late answer waits until all nodes have handed in their stamps. | On paper. It is the only one with no race, but after a death such a key would wait 6 s, where under one is promised. |
| The home takes the hold over from the node that refused. | On paper. Two nodes that each take the other for the home would both let go. |
| A node tells the shard's home and backup. A commit names its late events, and the home refuses it if it knows better. | Chosen. A timely commit carries nothing more, and no node hears of another shard's events. |

All who know of an event hold its key back, as before. Word of its commit goes back the same way, and is not repeated, since the hold lapses anyway.
When three of five nodes are down, the view can't name new registrars. So an unconfirmed letter also goes to the last node that was heard, which passes it on.

Seven cases of 1,500 timely and 1,500 late answers with no copy now give exactly the right verdicts, also when the first node or both holders restart.
The code grew by about 250 lines. We had hoped to shrink it.

## What failed

These are simulated times for an event in the flood of `TestOverloadedClusterRunsAtItsCapacity`, in µs. Its links carry 100 or 500 KB/s, and half of its events are refused once or more.
For the last seven rows we made every event a possible answer, which the test itself does not.

| | 5 nodes | 80 nodes |
|---|---|---|
| every event is told, and all letters are sent again after 1 s | failed, after 70 s of real time | failed, after 131 s |
| one letter in flight to a node, and in an overload only possible answers (chosen), with the limit below | 622 to 635 | 109 to 111 |
| answers, at `d89ab059` | 1,025 | 207 to 217 |
| answers, letters of 1,024 | not done in a minute | 472 to over 1,300 |
| letters that shrink as their round trip grows | 1,279 | 481 |
| and kept copies go last, and are dropped once their retry is committed | 949 to 1,105 | 254 to 454 |
| in place of that, slow commits stop the letters of events that have a copy | 1,034 to 1,101 | 178 to 250 |
| the same with letters of 1,024 | 1,092 to 1,219 | 208 to 284 |
| and every refused answer is told after all (chosen) | 1,602 to 1,782 | 234 to 380 |

Shrinking letters took a distant node for a congested one, and made 1,500 timely answers wait for too long. We guessed that stand-ins caused the 481, but without them it was the same to the byte. A flood of answers that are retried at random nodes thus still does its work nearly twice, as it did before, and takes up to 1.8 times as long on such links.
We pay that, since the cheaper rows gave `overdue` if an overloaded node died with its copies.

Letters also hurt a key with 400 distant writers, twice. Word of each commit on a held key doubled the longest wait, so it now goes only while some registrar waits for an event.
And letters about events that had waited a second left some writers 7 acknowledgements in place of 13. On a crowded key they are now sent only about possible answers.

## A node that keeps pausing

No round waits for a node that is down or has lapsed. A node that wakes speaks in the round of that half second, which has been passed on, so its word was dropped and it stayed lapsed.
Such a word now joins its receiver's next round. [An earlier entry](watermarks.md) rejected that, since it could travel for ever. But only a single node's word is carried over, and it is then part of a larger one.

The 6 s for which a pause may hold deadlines now count at the home, back from the newest round. Counted at the speaker, they would have been added to its silence, and broken the promise of 10 s.
We also tried pauses of 5 s. That script leaves the node silent for 6.9 s, which is past the promise, and it gave `overdue`.

## The limit at a flood's onset

The flood on 80 nodes had failed in one random stream of eight. A trace showed two leaps of the limit.
Its room for bursts was all that a round had committed, and a small limit's round is half a second, so 80 hosts sent a second's work at once. And a backlog's limit went back to 256 a second after its last late round.
The room is now what 0.1 s commits, and a backlog gets none. In twelve streams an event takes 109 to 111 µs and 300 to 306 bytes, where eight took 115 to 132 and 322 to 363. We did not measure the two changes apart.

## Open

- A letter races the retry. It loses if the node can reach no registrar and has no copy, or if its links are so full that letters queue for longer than the sender pauses.
- A node that dies in an overload takes with it the holds of events that are no answers. If commits took over 0.2 s, it also takes the stamps of answers that it had not yet refused.

The cut and the death each have a test that is expected to fail, in `sim/refusals_test.go`. Full links have none.

This supersedes the spreading of events in [watermarks](watermarks.md) and [first arrivals](first-arrivals.md), and the first open point of [A host keeps an event until it commits](refusing-only-at-admission.md).

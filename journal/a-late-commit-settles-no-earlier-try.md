# A late commit settles no earlier try

**Problem.** A node that refuses a timely answer with no copy sends its stamp to the shard's registrars in a letter. That letter raced the sender's retry, and lost if the node was cut off or its links were full.
The deadline still waited for that node, so the stamp came in time. But the retry had been stored as late, and no node had the event any more.

A test of full links showed a second cause. A receiver can't tell a slow letter from one whose sender's clock has stood still, so it took any delay over 0.6 s off the event's age. A letter could thus win the race and still be wrong.

## Who has the event when the stamp comes

| option | finding |
|---|---|
| The refusing node keeps a copy of each possible answer. | On paper. It refuses because it has no room, and a body that gets 429 may yet get 400. |
| The monitor records what a late answer would have satisfied. | On paper. It would outlive any crash, but each form of rule would have to store a verdict that it has not given. |
| A late commit waits until all nodes have handed in their stamps. | [Rejected before](arrivals-at-the-home.md), since a death would hold such a key for 6 s. |
| The host that commits an answer as late keeps it for as long as stamps are remembered. | Chosen. Nobody waits, states stay as they are, and a timely answer costs nothing. |

Word of a commit now says by which stamp the answer was judged. Any node that knows or learns an earlier one takes the event for uncommitted again, and tells whoever it had that word from.
The host folds its copy again, and [a repeat already counts from its own stamp](refusing-only-at-admission.md). A home that folds for a crowd does the same.

That made the home's refusal of such commits look needless. We kept it, since it protects the common case from a host that dies just after its acknowledgement.
The second fold also hid three planted bugs. A test of that crash finds one, and the other two are now planted with the second fold switched off.

## Slow letters

A confirmation has its sender's time, so the letter's writer can see whether its own clock is right. That is the same evidence on which [a slow commit](bugs/clock-that-stood-still.md) is trusted.
These are simulated times for an event in the flood of `TestOverloadedClusterRunsAtItsCapacity` on five nodes, with every event a possible answer.

| | random streams | µs |
|---|---|---|
| before | 16 | 1,575 to 1,887 |
| the writer sends a slow letter's entries again, marked as checked ("Let a first arrival count after its retry has been stored as late") | 4 | none ended in a minute |
| the receiver keeps the letter, and the writer vouches for it in a few bytes | 4 | 1,597 to 1,724, and one did not end |
| and an overload repeats an unconfirmed letter after 3 s, not 1 (chosen) | 16 | 1,428 to 1,543 |

No test of the suite has such a flood, and we had expected the first design to cost little. By our sums, four nodes that each repeat 20 KB a second take 80% of such a link by themselves, so the old code was near that collapse too.

## Checks

`TestAnArrivalCountsThoughItsRetryHasOvertakenIt` has timely and late answers under three forms of rule, with a host or the home cut off, with 3,000 keys, and with lasting queues of 1.2 and 2.5 s. Exactly the timely ones pass.
A planted bug switches each half of the fix off.

## Open

- The copy is in memory. If its host crashes while the stamp is still cut off, the answer was `overdue`. Registrars [now keep copies](bugs/a-late-answer-died-with-its-host.md).
- Word of a late commit and a voucher were each sent once. They are [now repeated](bugs/a-corrected-clock-vouched-for-old-stamps.md).

This supersedes the first open point of [First arrivals go to the home](arrivals-at-the-home.md).

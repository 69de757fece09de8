# Doubt settles across a break

**Found by** the author of the PostgreSQL source, in reading its code.

**How it showed.** A program's `captured` required a row `paid`, under an explicit `settle`. The slot was dropped with that row in it, and the trigger was `violated` and settled. The same happened with a Kafka record whose key could not be read.

**Cause.** A break made only the log's own later events unsure. A key that got no further record showed nothing of it, and the connector truthfully answered the roll call that it held no more.

**Options.** These were weighed on paper.

| option | finding |
|---|---|
| Leave roll calls unanswered after a break | It also stops the libraries' doubt and `rove token`, for all keys and 30 days. |
| Put the break in the announcement | Each makes a version of the rules, and a connector that stands by would take it back. |
| **Put it beside the cursor** | Only the reader writes it, before it answers a roll call. |

**Fix.** For `doubt-for` after a break, the cursor names that break's gate. Doubt towards connectors then settles only on a key that has the gate, or a record in another partition. An unsure gate already ends all settling.
Under `tokens` and `seq` no key has a gate. There a topic's expired start and its growth don't count, or else `settle` would do nothing on most topics for their first month.

**Open.** A home whose view lags behind a whole roll call can still settle once. A tester did not get that in two runs that paused a node, or in eight that cut its link to the leader: any message shows a node that it is behind.

**Tests.** `TestNoDoubtSettlesTowardsARowThatABreakMayHaveLost` and `TestNoDoubtSettlesTowardsARecordThatABreakMayHaveLost`.

# A home with a lagging view settled across a break

**Found by** a reader of [the backtest's like bug](a-backtest-settled-across-a-break.md), as a lead. It was in no release, and we did not show it on real nodes.

**How it showed.** In the simulator, a connector stores a cursor with a gate and then answers the roll, while two nodes get that view up to 4 s late. Their keys were `violated` for lack of a lost row, in all 22 seeds with a break. With no lag, none was.

**Cause.** The break travels in the view, and the connector's answer in the [rounds](../roll-call.md). Nothing ordered the two.
A second way led there too. A monitor remembers that everyone was heard, so a successor with an older view could end a wait that its predecessor had begun.

**Invariant.** A home that counts a log as heard has a view with every break which its connector had stored by its answer.

**Options.** All but the last were weighed on paper.

| option | finding |
|---|---|
| The word has the view's index at the node that got the answer | The cursor may have gone through another node, so that view may lag too. |
| The connector names the index in its answer | It changes the clients' protocol, and the calls for cursors. |
| Each home confirms its view after each proof | That is two calls a second to the leader from every node with a doubt. |
| The node that got the answer confirms its view, and its word has that index | Chosen. It takes one call for each answer. A node with an older view leaves the proofs for a later round. |

A monitor with doubt towards a connector now also needs its present home to have heard everyone.

**Cost.** While the control group has no leader, no doubt settles for an entity that a log may feed. Such doubt ends as `unsure` at the pending timeout (`TestDoubtBesideALogEndsInTimeWithNoLeader`).
A relay has no breaks. Yet it lists a log while it has unsealed types, and then the doubt of all entities needs a leader too.

**Tests.** `TestRandomLaggingViewsSettleNoDoubtAcrossABreak` passes 1,000 seeds. `TestOnlyAHomeThatHasHeardAConnectorKnowsOfItsBreak` has the second way.

**A lead that was no bug.** A node whose view lacks both a slot and its break confirms nothing, but it takes no proof either, and asks again (`TestANodeThatLacksALogAndItsBreakProvesNothing`).
Only a relay can be listed with no log and gain one later, and a node with the older view does take its proof unconfirmed. With a gate put in by hand, that settled across the break in 30 of 30 seeds.
No relay stores a cursor. If one ever does, `storeAnswered` must confirm for every store.

# Keeping the facts of an `unlinked` rule

This amends [missing-links-in-a-cut.md](bugs/missing-links-in-a-cut.md).

**Problem.** That fix made `unlinked` say `limit` when a cut had dropped a possible match. `TestCutsLimitNoEventThatHasItsFlowsPast` then failed, and was changed to give such rules one flow. So two flows that never met got `limit` from the first cut on, with nearly all room unused.

| option | finding |
|---|---|
| Keep the oldest and newest fact of each class in a zone | On paper. It serves `a -> b`, but not three steps, or a `not`. |
| Keep one fact for each way to take part in a match | On paper. A link into an old event puts its followers between the steps, so a class depends on both past and future, in every combination of flows. We found no bound. |
| **Keep all of the rule's facts while its share has room** | Chosen. The test has its first body again. |

When a share is short of room, the cut is chosen again with such rules thinned as before, so they take nothing from the share's other rules. A flag in the state records that for good.

This puts the limit off until the share has 12,000 old facts. It does not remove it, and the restored test passes because its histories fit their room. `TestUnlinkedJudgesBesideAFlowThatHasOutgrownItsRoom` shows what is left.
The price is a larger state until then. Since most random cases now thin nothing, a second run of them sets the flag from the start.

Of 1,500 further seeds of the restored test, 6517 fails, as it did before this change. It has no `unlinked`. A flow's next event arrives so late that its end is no port any more, probably since the test has room for six idle sources and three flows can have nine ends.

## Facts that nothing leads to

A cut that lacks room notes a loss for each last step of a chain that a `not` event has ended, and any trigger beside that flow then gets `limit`.
We built a narrower loss. The cut works out which facts of each step an earlier step may lead to, taking every hazy one for such. Any other fact matters only once an arrow is loose.

| check | before | with it |
|---|---|---|
| `TestUnlinkedJudgesBesideAFlowThatHasOutgrownItsRoom`, also with 2,000 events | `limit` | `violated` |
| The same with a lead that only `where` rules out | `limit` | `limit` |
| 4,000 random cases of thinned rules with an arrow: `limit` among 163,321 verdicts | 58,069 | 58,064 |
| 6,000 cases of one long flow, with triggers and strays beside it: `limit` among 72,000 | 40,058 | 37,007 |

No verdict differed from the oracle's. But we also planted a fault, by which no fact counts as led, and both random tests passed with that too.
Perhaps the fault is harmless, since a zone keeps one fact for each truth of its prefix. We did not show that, so we can't tell whether those tests would catch a false `violated` here.
It was not kept. It mends only a part of the bug, and a mistake in it would turn an honest `limit` into a false alarm.

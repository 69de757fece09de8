# Four gaps in the check of moves between sets

**Found by** a tester of the changes to puts for existing keys. Such a put is refused if it would take a moved rule from the keys, or bring an old one back.

| How it showed | Cause | Fix |
|---|---|---|
| A rule moved and was then tuned. The old set's next put took it from the keys, and 20 of 20 refunds got no verdict. | Only an identical rule counted as moved. | Any rule of that name in another set does. |
| The same with an unchanged rule, once the old keys had ended. | Only live keys' editions were checked, but ended keys adopt too. | All keys' editions are. |
| A set dropped the entity's fields, and another set's deleted `starts` held again. | An edition noted hidden rules, but not hidden fields. | It notes both. |
| Two sets that had swapped rules refused each other's puts for good. | Each had to come first. | If the others bring the keys nothing but the moves, one version amends all of them. |

The first fix makes a new circle, since the set that got a tuned rule may not replace the other's. Letting it do so would let one team take over another's rule. So the set that lost a rule may keep it under another name, which ends a circle of moved rules and never leaves the keys without one.
Keeping single rules of an older file in an edition would need no refusal. That was weighed on paper: it needs a new format, and a chain of each set's earlier puts.

**Cost.** More puts are refused, and for as long as an ended key is retained. A home of an earlier release does not say which entity its ended keys have, so all of their edition are checked.

**Tests.** `TestAMovedRuleStaysOnKeysIfItIsTunedOrTheyHaveEnded`, `TestRemovingMovedFieldsBringsNoOldOnesBack` and `TestKeysTakeASwapOfRulesInOneStep`.

Sets that shared no entity also had no common bound on their compiled size, which was known from reading. They now share one, and a cluster that is over it can still make puts that add nothing: `TestSetsThatShareNoEntityShareTheRoomForCompiledRules`.

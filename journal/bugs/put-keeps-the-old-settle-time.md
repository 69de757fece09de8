# Doubt that was waiting kept the `settle` time that a put had replaced

**Found by** a tester of the core's judgements (doubt-12, doubt-13 and doubt-16). After a put had raised `settle` from 4 to 30 s, triggers were still violated after 4 s. After one had lowered it from a day to 2 s, they stayed pending. With `rules: []`, an unsure event that had waited made the engine panic.

**Cause.** The wait is stored when a doubt is raised, and an adoption kept it. Nothing asked whether the new rules could settle the doubt at all, and under no rule there is no type to store its root under. A home looked only for keys with a shorter `within`.

**Fix.** An adoption works out the wait and each hold's last moment anew. Pending doubt becomes lasting if the new rules have no types, say `never`, or drop an explicit `settle`, since no state says whether a producer raised it. A home also looks for keys with a shorter `settle`.

**Cost.** A put that drops an explicit `settle` also gives up a library's doubt that is waiting just then.

**Test.** `TestNoPutHidesAWrongSettledVerdictOrKeepsAnOldWait`, `TestAPostsDoubtDoesNotSettleOnceItsSettleTimeIsGone` and `TestAnUnsureWaiterOutlivesItsEntitysLastRule` failed without it. `TestAShorterSettleReachesAKeyWithNoFurtherEvent` is for the home's part.

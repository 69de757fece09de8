# An idle relay stayed on a frozen node

It was a known issue.

**How it showed.** After the relay's node was frozen, an event that followed a transaction with no events waited, and was then unsure.

**Cause.** The relay leaves a node that owes it an answer for 5 s. With no notes to store it only claimed its names, and a node acknowledges no claim.

**Fix.** In a second with no notes, the relay sends a count of no drops, which a node of any release acknowledges. The cost is one small frame a second.

**Test.** `TestAnIdleRelayLeavesAFrozenNode`.

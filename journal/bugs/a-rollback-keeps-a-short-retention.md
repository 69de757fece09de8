# A rollback left a short retention in force

**Found by** a tester of the changes to puts.

**How it showed.** Two sets had rules for one entity. One gave it `retain: 3s` by mistake, and was rolled back. The answer said that the retention had gone, but 20 of 20 later violations were erased within seconds.

**Cause.** An entity's fields move between sets in two puts, so a shared entity kept its retention while no set gave them. Nothing tells half a move from a removal.

**Fix.** Only times that are longer than the cluster's stay, and the put's answer names them. Neither reading of the put then erases anything early.

**Cost.** A long retention that is removed from a shared entity stays until a set gives any of its fields.

**Tests.** `TestAShortRetentionGoesWithItsFields` and `TestAPutNamesTheRetentionThatStays`.

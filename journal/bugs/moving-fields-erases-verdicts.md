# Moving an entity's fields erased its verdicts

**Found by.** A tester of the operator's tools.

**How it showed.** The fields moved to another set in two puts, 2 s apart. Over 400 of 500 violations that were to be kept for an hour were gone.

**Cause.** Between the puts no set gave a retention, so the cluster's applied.

**Fix.** An entity that has other sets keeps its retention until one gives its fields again.

**Cost.** To return such an entity to the cluster's retention, a set must give another of its fields.

**Tests.** `TestARetentionHoldsWhileAnEntitysFieldsMove`.

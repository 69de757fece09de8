# A put did not count keys with older labels

**Found by.** A tester of shared clusters.

**How it showed.** A put changed a rule's `severity`, and counted no keys with older rules. 20 then gave verdicts with the old one.

**Cause.** Keys were compared by what their rules mean, without labels or the entity's fields.

**Fix.** They are compared by all that the set says of the entity.

**Cost.** None.

**Tests.** `TestAPutCountsKeysWithOlderLabelsOrFields`.

# A handover stalled at the tombstone of an entity that had left the rules

**Found by** a tester of the handover's fixes. No release has it.

**How it showed.** After `rove recover`, keys with deadlines expired, and their entity was taken out of the rules. When the lost machines returned, none of another entity's 400 violations came back.

**Cause.** Our fix for monitors with deadlines revives an expired key to add its verdicts. It did so under the newest rules, and waited for ever if those lacked the entity.

**Fix.** It then uses the returning monitor's own version of the rules. The tester proposed that, and saw all 400 come back on real nodes.

**Test.** `TestAHandoverPassesATombstoneOfAnEntityThatHasLeftTheRules` failed without the fix.

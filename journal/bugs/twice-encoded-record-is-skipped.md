# A record that was encoded twice was skipped

**Found by.** A tester of earlier leads.

**How it showed.** Under the manual's mapping, 20 of 20 cancelled orders were satisfied, with no reject.

**Cause.** `has(value.order_id)` was false for a string.

**Fix.** In a mapping, `has` fails on a string, as it does in plain CEL. The record is rejected, and is a break. Rules are unchanged.

**Cost.** A mapping that must pass over strings has to test the value's type first.

**Test.** `TestARecordThatMayLackItsPastIsUnsure`.

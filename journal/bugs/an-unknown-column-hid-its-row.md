# An unknown column hid its whole row from rules

**Found by** a tester of this round's fixes, before their release.

**How it showed.** A table had a generated column that nothing read, and `p.old != null && p.old.cents != p.new.cents` gave `rule_error` for ten violations.

**Cause.** A rule took an object with an [unknown member](../unknown-values-in-rows.md) for missing.

**Fix.** CEL now sees such an object in a rule as it does in a mapping, with an error for that member alone. Indexes and shortcuts still take it for missing, so nothing that is stored changes. Equality passes on a member's error, which it took for a value that differs. Leaving generated columns out again would have passed `!has(s.hold)`.

**What is left.** A rule that compares two such rows whole stays inconclusive even if a known column differs. A mapping that goes through all of a row's values needs the unknown one, and is a reject.

**Test.** `TestOnlyWhatHangsOnAnUnknownMemberIsUnknown` (internal/engine/rules).

# A long key lacked a rule for longer than it showed its mark

**Found** by a tester of the operator's tools, on real nodes.

**How it showed.** A key could not take a new rule, since it was too large, or since an event waited before the upgrade was finalized. Its `*` `no_start` expired. A violation then gave nothing, and the key was `live`.

**Cause.** The adoption marked the key once, and nothing took the lack for a lasting cause.

**Fix.** Each event that the missing rule might judge is a cause for the mark (`monitor/marks.go`). A state that is too large has a flag for that. Format 4 has none, so the home also tries the adoption again once the mark has expired.

**Cost.** Such a key stays marked for as long as it gets events. It does not get the rule back at the finalize.

**Test.** `TestAKeyThatLacksARuleIsMarkedAgainOnceItsMarkHasExpired`.

**What the fix broke.** A tester of it removed an entity's last rules for existing keys. A long key that once had a mark then got a new one in each retention, since a rule that only its state has withdrawn passed for a lost one. The state now notes that it lacks none. Format 4 can't, so the needless mark stays after such a removal there. `TestARuleThatWasRemovedOnPurposeBringsNoMarkBack` has both.

# One entity's short retention erased the raw events of all

**Recorded by the project** (R40). When an entity first got a short retention, every other entity's older raw events were deleted once, so `rove explain` lost them.

**Cause.** That entity's earlier events had to leave the common trace log, and segments could only expire whole.

**Fix.** Its records are overwritten with zeros in place, in sixteen steps as they come of age. They keep their lengths, so the indexes stay valid, and a search passes over them as it does over damage.

**Cost.** The first step reads the whole log once, away from the writer.

**Test.** `TestAnEntityThatBecomesBriefTakesNoOtherEventsWithIt` had lost the other entity's events without the fix.

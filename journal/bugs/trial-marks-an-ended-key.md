# A shadow rule's open instance got an ended key a mark

**Found** by a tester of teams' rule sets.

**How it showed.** Two holders lost their disks, and 24 to 27 of 100 ended keys got `*` `state_lost`. With no shadow rule none did.

**Cause.** The header said only that some instance was open, so the witness took the key for unfinished.

**An attempt that was undone.** An ended monitor that waited only for shadow rules had a deadline and no `Open` flag. If its state was lost, the home cleared the deadline and gave no mark. On five real nodes 0 of 100 keys were then marked.
But a tester of the fix sent the trigger again after the loss. It got a new deadline, so an answer that was 10 s late was `satisfied`, also under a rule that had gone live since. That is worse than a needless mark.

**What might work.** The home could keep the lost deadline, as it does for a marked key, and withhold only the mark.

**Test.** `TestATrialsOpenInstanceGetsNoEndedKeyAMark` is expected to fail.

# A shadow rule's open instance got an ended key a mark

**Found** by a tester of teams' rule sets.

**How it showed.** Two holders lost their disks, and 24 to 27 of 100 ended keys got `*` `state_lost`. With no shadow rule none did.

**Cause.** The header said only that some instance was open, so the witness took the key for unfinished.

**Fix.** In format 5 an ended monitor that waits only for shadow rules has a deadline and no `Open` flag. If its state is lost, the home clears the deadline and gives no mark. A further event still marks the key. So does a put for existing keys that it has not taken yet, since that may have made the rule live.

**Cost.** The lost shadow instances get no verdict, even if their rule goes live later. A key with too many open instances for its header's filter of triggers is still marked.

**Test.** `TestATrialsOpenInstanceGetsNoEndedKeyAMark` was an expected failure. On five real nodes 0 of 100 keys are now marked.

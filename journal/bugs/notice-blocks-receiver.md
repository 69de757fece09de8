# A notice that the receiver failed stopped all alerts

**Found by.** A tester of the connectors (connectors-16).

**How it showed.** A receiver that reads `key` from every body answered the notice of a loss with 500. The forwarder sent it without end, and delivered no later
verdict.

**Cause.** A notice was given up only at 400 or 422.

**Fix.** After five failures it is [set aside like a verdict](refused-verdict-blocks-forwarder.md). The forwarder exits as documented, and its next runs
deliver the rest and go on trying the notice.

**Test.** `TestARefusedNoticeHoldsUpNoVerdictAndIsNotLost` (internal/tools/forward). Without the fix the forwarder ran until its deadline.

**Rerun.** The script held: 4 of 4 later violations were delivered.

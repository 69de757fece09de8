# A message from before a pause hid an outage

**Found by.** The developer of the backtest, comparing it with real nodes.

**How it showed.** Two of three nodes were stopped. The third ran on for 7 s and was paused, the two started, and 6 s later it woke. Cluster time left those 6 s out, but in three runs of five the view noted no outage.
So ages were not cut, and answers passed that came up to 12.9 s after their triggers under `within: 8s`, though the outage began only after the answer.

**Cause.** A frame that waits for a link keeps waiting through its sender's pause. The starting nodes took its time, and its word that time had been steady. The sender's next message was 6 s ahead, but doubtful, so it changed nothing.

**Fix.** A starting process that hears a doubtful node with a later time, which it does not take, forgets that word (`protocol/control/clock.go`). In a working cluster the next ping gives it back. Eight runs of eight then noted the outage.

**What is left.** A sender that dies between its old frame and its next would still hide the outage. Taking the word only from a round trip would close that, and was not built.

**Test.** `TestAMessageFromBeforeAPauseHidesNoOutage` (internal/protocol/control) fails without the fix.

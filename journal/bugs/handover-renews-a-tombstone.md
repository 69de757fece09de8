# A handover renewed a tombstone, so a reused key went unjudged and unmarked

**Found** by a tester of the protocol, as a regression of [an earlier fix](handover-stops-at-a-tombstone.md). 200 keys got `state_lost` after `rove recover`, ended and expired. The lost machines returned while the tombstones lasted.
Once those should have lapsed, the keys were used afresh and broke a rule. They got no verdict and no mark.

**Cause.** The handover put an expired monitor in each tombstone's place, which lasts for `--retain-idle` and leaves a new tombstone. It listed no mark, since the key had had one.

**Fix.** An offer with no verdicts leaves a marked tombstone alone. If an offer has verdicts, the key gets `expired` beside them, unless a mark is listed.

**Rejected on paper.** To end the monitor with the old tombstone would expire the adopted verdicts early, perhaps at once.

**Cost.** A key whose verdicts are handed over is still remembered as expired for longer, and can get a second mark after its first has expired.

**Tests.** `TestAHandoverLeavesNoReusedKeyUnjudgedAndUnmarked` failed without the fix. `TestAMonitorWithADeadlineIsHandedOverAfterItsEarlierVersionHasExpired` had required that no mark is listed, and now requires exactly one.

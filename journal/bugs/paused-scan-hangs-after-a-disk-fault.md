# Closing a paused scan hung after the disk had failed

**Found by** CI, where `TestPowerLossAfterAKillInsideACheckpoint` once hung.

**How it showed.** The store's caller waited for a lock of Pebble's for 12 minutes. It was not seen on a real node, which is told of the failure on another goroutine.

**Cause.** When a sync of its manifest fails, Pebble gives up while it holds its lock. The last iterator over an old set of tables takes that lock to close.
The caller closes its paused scans after each checkpoint, also after a failed one.

**Fix.** Those closes are abandoned if Pebble gives up, as its other calls are. So is any close of a scan after a failure.

**Test.** `TestAPausedScanHoldsNobodyUpOncePebbleHasGivenUp` failed without the fix. The test that first hung was then repeated for 100 s in four processes, with no hang.

# A trickle of old events delayed every pending timeout tenfold

**Found by** a tester of doubt and deadlines (doubt-19, W10).

**How it showed.** One event a second that was 10 s old, on another entity, made a `missing_event` 27 s late under a pending timeout of 3 s. By default that is 270 s.

**Cause.** There were two. A node reported the oldest emit of the whole stretch in which old events kept coming, so a sender that stayed 10 s behind seemed to hold everything since it had begun. And a wait was compared with that by its extended deadline, so one that had been prolonged once always qualified again.

**Fix.** A backlog holds nothing from before its front. A node now reports the oldest emit among the old events of the last 6 s, and a wait is compared by its first deadline. So it is prolonged only until every sender that is behind has passed the time at which it began. Either change alone leaves the short timeout at 30 s.

**Result.** With the default timeout, that trickle delays nothing. The script's timeout of 3 s is 13.6 s late in place of 27, so the script still fails.

**What is left.** For the first 10 s the wait is right, since that sender may have the cause. The other 7 s allow for a sender that pauses. To spare waits for other sources, watermarks would have to name the sources that are behind, and a relay's next event may be of any source. `TestATrickleOfOldEventsDelaysNoOtherKeysTimeout` is still expected to fail.

**Cost.** A sender that delivers nothing for over 6 s is no longer awaited because others are still behind, once those have passed the wait's start.

**Tests.** `TestATimeoutWaitsOnlyUntilASenderThatIsBehindHasPassedItsEvent`, and `TestACauseIsAwaitedFromASenderThatIsBehindBySeveralTimeouts` for the other side.

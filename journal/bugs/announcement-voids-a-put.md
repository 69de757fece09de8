# An announcement voided a put for existing keys

**Found by.** A tester of shared clusters.

**How it showed.** Up to 18 of 30 puts that coincided with a connector's start got 200 and never reached the keys. Putting the file again changed nothing.

**Cause.** A put names the version that it is to become. The announcement took that number, and did not overtake the put.

**Fix.** It now does, so the put is made again. A put that never reached its keys no longer counts as a repeat.

**Cost.** None. A control leader of the earlier release still has the race.

**Tests.** `TestAnAnnouncementOvertakesAPutThatNamesItsVersion` and `TestAPutThatNeverReachedTheKeysIsNoRepeat`.

# A handover dropped the verdicts of a key whose earlier version had expired

**Found** by a tester of the fixes to restores. Two nodes of five knew keys as ended, and missed their later violations and deadlines. They were recovered, and their versions expired. When the three others returned, 160 of 200 violations stayed lost.

**Cause.** The leader took any offered monitor that was older than `--retain` for an earlier version of what a tombstone stood for, whatever its deadline. It also took no verdicts for a key that it knew as expired, however recent they were.

**Fix.** That age now counts from the last verdict that the monitor could have had, as its retention does. If it is within `--retain`, the verdicts are added to the monitor that stands for the expired key, whether the offer or a late event made that.

**Rejected on paper.** To put an ordinary monitor in the tombstone's place would judge the key's events again, and could give an instance a second verdict.

**Cost.** A tombstone does not say which version it followed. If the offer is the earlier one, and its deadline has been met since, its expired verdicts are listed again with their ids, and the key is remembered as expired for longer.
That is less harm than the loss. `TestAKeysOwnLongWithinBringsNoExpiredVerdictBack` shows it, and is expected to fail.

**Tests.** `TestAMonitorWithADeadlineIsHandedOverAfterItsEarlierVersionHasExpired` failed without the fix. `TestAnEarlierVersionWithAPastDeadlineBringsNoExpiredVerdictBack` guards the other side. The tester's script now keeps all 400 violations.

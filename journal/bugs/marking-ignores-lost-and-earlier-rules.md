# The marking of new keys ignored lost rules, and those that an earlier release had replaced

**Found** as the remainder of [an earlier fix](marking-ends-before-a-long-within.md). On real nodes, 20 of 20 keys were judged with no mark in either case, while a lost one would still have had its deadline.

**Cause.** The view knew only the `within` of the newest rules, and of those that this release had stored in the surviving history. A longer retention in lost rules was missed too.

**Fix.** When a cluster with rules from an earlier release first marks new keys, its leader compiles every stored version, one at a time. The marking does not end before that.
A machine that returns with a view from a gap reports how long that view remembered a key. The marking lasts that long, and begins again if it had lapsed, but not if an operator had stopped it.
If the cluster went on from a view of an earlier release, the lost rules may have had any `within`, so the marking then lasts until it is stopped.

**Still open (J8).** The disks of a backup show nothing of later rules, so the marking ends too soon if those had longer times. `TestNewKeysAreMarkedForAsLongAsLostRulesKeptAKey` is expected to fail.

**Built and undone.** Commit `f1052d6a` set a flag in the view at every restore, and at a recover without most voters. New keys were then marked until `rove recover --stop-marking`, and that test passed.
But the manual promises that the marking ends by itself. With the flag, every new key was `inconclusive` for good after any restore, even if the rules had never changed.
Six tests of that promise passed only by clearing the flag, which no operator can do. That is a weaker promise and no fix, so we took the flag out and put the six tests back.
A restore that lost longer rules and one that lost no rules start from the same bytes, so any marking that ends in the second ends in the first too.

**Cost.** One compilation of each version, once after an upgrade. Format 3 has five more fields.

**Tests.** `TestNewKeysAreMarkedForAWithinThatAnEarlierReleaseHadReplaced` and `TestReturningMachinesTellHowLongTheLostRulesKeptAKey` failed before. On real nodes, all 20 keys are now marked in both cases.

# The marking of new keys ignored lost rules, and those that an earlier release had replaced

**Found** as the remainder of [an earlier fix](marking-ends-before-a-long-within.md). On real nodes, 20 of 20 keys were judged with no mark in either case, while a lost one would still have had its deadline.

**Cause.** The view knew only the `within` of the newest rules, and of those that this release had stored in the surviving history. A longer retention in lost rules was missed too.

**Fix.** When a cluster with rules from an earlier release first marks new keys, its leader compiles every stored version, one at a time. The marking does not end before that.
A machine that returns with a view from a gap reports how long that view remembered a key. The marking lasts that long, and begins again if it had lapsed, but not if an operator had stopped it.
If the cluster went on from a view of an earlier release, the lost rules may have had any `within`, so the marking then lasts until it is stopped.

**What no fix can do.** The disks of a backup show nothing of later rules. The promises now say so.

**Cost.** One compilation of each version, once after an upgrade. Format 3 has five more fields.

**Tests.** `TestNewKeysAreMarkedForAWithinThatAnEarlierReleaseHadReplaced` and `TestReturningMachinesTellHowLongTheLostRulesKeptAKey` failed before. On real nodes, all 20 keys are now marked in both cases.

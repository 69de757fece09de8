# The marking of new keys ignored lost rules, and those that an earlier release had replaced

**Found** as the remainder of [an earlier fix](marking-ends-before-a-long-within.md). On real nodes, 20 of 20 keys were judged with no mark in either case, while a lost one would still have had its deadline.

**Cause.** The view knew only the `within` of the newest rules, and of those that this release had stored in the surviving history. A longer retention in lost rules was missed too.

**Fix.** When a cluster with rules from an earlier release first marks new keys, its leader compiles every stored version, one at a time. The marking does not end before that.
A machine that returns with a view from a gap reports how long that view remembered a key. The marking lasts that long, and begins again if it had lapsed, but not if an operator had stopped it.
If the cluster went on from a view of an earlier release, the lost rules may have had any `within`, so the marking then lasts until it is stopped.

**The rest (J8).** The disks of a backup show nothing of later rules, and we took that for a limit. But the cluster knows that it may have lost rules, and to go on marking is right whatever they were.
So from format 5 on, the marking after a restore, or after a recover without most voters, lasts until `rove recover --stop-marking`. A machine that returns does not end it, since it need not have the last view.
The cost is that an operator who forgets the command has marks for good, where they ended after 60 days by default.
`TestNewKeysAreMarkedForAsLongAsLostRulesKeptAKey` failed before. Six tests of the marking that ends by itself began with a restore or such a recover. They now clear the view's flag first, and assert what they did.

**Cost.** One compilation of each version, once after an upgrade. Format 3 has five more fields.

**Tests.** `TestNewKeysAreMarkedForAWithinThatAnEarlierReleaseHadReplaced` and `TestReturningMachinesTellHowLongTheLostRulesKeptAKey` failed before. On real nodes, all 20 keys are now marked in both cases.

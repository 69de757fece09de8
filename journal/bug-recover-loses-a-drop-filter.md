# `rove recover` lost an acknowledged drop filter

**Found** as a lead by a tester of the operator's tools, and shown by a tester of the handover after a recover. Three voters of twelve nodes were cut off, acknowledged a filter and were killed.
The others were recovered, and the three returned with their disks. Then 168 of the filter's 2,000 keys were `live` with no mark.

**Cause.** Filters are only in the control group's state. A recover resets the shards that have a missing member, and a returning node reported only the shards that had moved. A filter's keys can be in any shard.
A longer cut hid this, since the three had then given every shard a new epoch.

**Fix.** A node that returns from a gap keeps the filters that came in it, on its disk, and adds them again unless their time is over (`control/gaps.go`). It looks in its log too, since a committed state is saved up to 2 s late.

**Left.** If none of the machines that knew the filter returns, its keys in the other shards stay unmarked. The survivors have seen exactly what they see in a plain loss of three voters.
Only marking every key of every shard would cover that, and on a fleet of hundreds that is over twenty times the keys that are marked today. That was weighed on paper, and not tried. It is a known issue (`TestADropFilterThatOnlyLostVotersHadStillMarksItsKeys`).

**Cost.** The saved state has one more field. Such a filter is kept for a whole retention from its return.

**Test.** `TestADropFilterThatARecoverLostIsHandedOver` had 167 of 200 keys marked without the fix. The real run now marks all 2,000.

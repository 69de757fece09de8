# `rove recover` lost an acknowledged drop filter

**Found** as a lead by a tester of the operator's tools, and shown by a tester of the handover after a recover. Three voters of twelve nodes were cut off, acknowledged a filter and were killed.
The others were recovered, and the three returned with their disks. Then 168 of the filter's 2,000 keys were `live` with no mark.

**Cause.** Filters are only in the control group's state. A recover resets the shards that have a missing member, and a returning node reported only the shards that had moved. A filter's keys can be in any shard.
A longer cut hid this, since the three had then given every shard a new epoch.

**Fix.** A node that returns from a gap keeps the filters that came in it, on its disk, and adds them again unless their time is over (`control/gaps.go`). It looks in its log too, since a committed state is saved up to 2 s late.

**That left a silent pass.** If none of the machines that knew the filter returned, its keys in the other shards stayed unmarked. The survivors have seen exactly what they see in a plain loss of three voters.
So a control group that is founded anew now has every shard reset. One that has all its members needs only an ordinary election for that, as after a declared restore, and copies nothing (`View.OwesReset`).
The other way was to acknowledge a filter only once a member of each shard has saved it. That was rejected on paper, since no report could then be taken while any shard is out of reach.

**Cost.** The saved state and the view each have one more field. A filter that is handed over is kept for a whole retention from its return.
After the loss of most voters all keys are marked. Among eight nodes 97% were already, but on a fleet of hundreds it is over twenty times as many. The shards that have all their members serve up to 2.5 s later.

**Tests.** `TestADropFilterThatARecoverLostIsHandedOver` had 167 of 200 keys marked without the first fix. `TestADropFilterThatOnlyLostVotersHadStillMarksItsKeys` was the known bug, and also checks that the marking ends.
`TestAVoterThatReturnsWithLostChangesHasItsShardsReset` had required that no shard is reset at such a recover, and now requires that all are. The real run marks all 2,000 keys, whether or not the three return.

# A new third member trims a verdict that it has nowhere else

**Found** by `TestRandomFaults`, seed 5000065, at `afa4f36d`. It is fixed.

The leader of a shard with two members had trimmed through entry 82, while the other knew only of 80. That one led the next epoch, and sent 81 and 82 to a new member.
Then the first led again and passed on its trim, so the new member dropped a verdict's third copy. The verdict had been rightly published on two disks, and stayed on those.

**Cause.** A leader trims further only while its shard is whole, but it told every member how far it had trimmed before.

**Fix.** While fewer than three members have tables, one that has none is told to trim nothing.
Our first version did so whenever a keeper was away. That would have taken from the spares some of what shows a keeper's disk to be old.

`TestAThirdMemberKeepsAVerdictThatTwoHaveTrimmed` scripts the case.

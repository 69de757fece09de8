# No test needed a former keeper's disk

**Found** by a tester of the copies, while checking changed tests. `TestFormerKeepersNameTheKeysOfALostShard` had become `TestOutgoingKeepersSaveAShard`, rightly, since its keepers now keep their seats.
But with former keepers left out of recoveries and comparisons of disks, the whole simulator then passed.

**Fix.** `TestFormerKeeperNamesTheKeysOfALostShard` has a keeper lose its seat while only two nodes store the shard. With that change to the code, its lookup finds no such monitor. The code itself was right.

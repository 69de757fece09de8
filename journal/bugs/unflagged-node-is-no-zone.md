# A node without `--zone` did not count as a third zone

**Found by** a tester of the core (core-10). With two zones of two nodes and a fifth node without the flag, 38 to 72 of 200 monitors had both holders in one zone, and were lost with it. The manual says that such a node is a zone of its own.

**Cause.** The planner did treat it as one when it compared two nodes. But it counted only the names when it decided whether there were the three zones that make it use zones at all.

**Fix.** `View.Zones` counts each such node. A cluster with no named zone is unchanged.

**Cost.** A cluster in which only some nodes have the flag moves shards after the upgrade, and one that gets the flag by a rolling restart starts to move them at the second node.

**Test.** `TestANodeWithNoZoneIsAZoneOfItsOwn` found 819 of 1,024 shards with two keepers in one zone without the fix. The tester's script now loses none of 200.

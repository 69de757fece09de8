# A node with no zone got the deciding vote

**Found** by a tester of the core on real nodes. Four holders in three zones outlived any zone. Nodes with `--no-shards` and no `--zone` were added, as the chart runs them, and one got the fifth vote. The status was 0, but when its machine went with the largest zone there was no leader.

**Cause.** A node with no zone counted as outside every zone. That is documented for holders, but such a node runs beside them.

**Fix.** In a cluster with zones, a node that has neither shards nor a zone does not vote, even with `--stays`. While it still has a vote, it counts as lost with any zone. The same mistake let a guest of the zone with two of the four holders give that zone three of five votes, so that guest is passed over too.

**Cost.** Such a cluster of four holders has three voters, and so outlives a zone but not any two machines. To give the guests `--zone` brings the five back.

**Test.** `TestANodeWithoutShardsNeverMakesTheGroupHangOnAZone`.

# A third zone that stores nothing passed for one that may replace another

**Found** by a tester of the operator's tools.

**How it showed.** Zones a and b had three nodes each, and c one with `--no-shards`. `rove status` listed three zones and exited 0. When zone a was killed, 512 of 1,024 shards were lost.

**Cause.** The voters count every named zone, and the shards only those with holders. So the shards saw two zones, which promise nothing, and nobody said so. The changelog even invited this layout.

**Fix** (`cluster/zones.go`). A cluster whose working nodes name three zones, and whose holders are in fewer, hangs on a zone. `rove status` exits 1 and says that it needs nodes with shards in three.
The layout itself can't be made safe: five members in two zones leave three in one.

**Cost.** Such a cluster has `under_replicated` above 0 until the third zone stores shards, or its node drops `--zone`.

**Test.** `TestAThirdZoneWithoutShardsDoesNotSeemSafe` fails without the fix. On the tester's seven real nodes, `rove status` now exits 1 with that cause. The tester's own script waits for a healthy cluster, and so no longer starts.

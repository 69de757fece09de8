# A kept retention ignored a longer one of the cluster

**Found** by reading [an earlier fix](moving-fields-erases-verdicts.md).

**How it showed.** An entity kept 99 h from fields that were removed. With the cluster's `--retain` raised to 200 h, it still had 99 h.

**Cause.** The kept time was stored like one that a set gives, which replaces the cluster's.

**Fix.** From format 5 on it is stored as kept, and the longer of the two holds.

**Cost.** One field in the view. A time that was kept before the finalize follows the cluster's only after the next put.

**Test.** `TestAKeptRetentionGivesWayToALongerOneOfTheCluster`.

# Two regions take each other for near

A developer found it on real processes in [three regions](../three-regions.md#two-regions-take-each-other-for-near), which has the figures. `5a0151f3` slows in the same way.

**How it showed.** Some seconds after the middle region was lost, the cluster carried up to a quarter less, and verdicts took up to 5 s. None was wrong.

**Cause.** The round trip that hosts and the beat go by was the leader's to a majority of the voters. With two regions left, that majority can be in the leader's own.

**Fix.** The leader also measures the distance to the nearest other zone's holders.

**Test.** `TestTwoRegionsThatLoseTheThirdStillCountAsDistant`.

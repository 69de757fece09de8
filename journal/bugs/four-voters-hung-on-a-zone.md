# Between three voters and five, one zone's loss took the leader

**Found** by reading, when [zones came to bind commits](../zones-bind-commits.md). The group changed one voter at a time, and of four voters in three zones, one zone has half. If that zone went just then, there was no leader until it returned.

**Fix.** From format 7 on, a cluster with zones adds or removes both voters in one joint change, as it already replaced one. The roster chooses the first voter as before, and then looks for the second.
A sound group of three waits until the leader has heard from both newcomers. A group of five gives up a second voter only if the other three are well and outlive any zone.

**What still passes through four.** A group that has a voter down or unfit takes the first newcomer at once, and one that has no three sound voters in three zones removes one at a time.

**Not done.** Clusters with no zones keep the single steps, since four voters there outlive what three do. The model of the voters has no zones, so it checks joint changes only as replacements.

**Tests.** `TestTheGroupOutlivesAZoneThatGoesWhileItGrowsToFive` was the known bug, and now loses each zone at four moments. `TestTheGroupOutlivesAZoneThatGoesWhileItShrinksToThree` is its mirror. Both fail without the fix.

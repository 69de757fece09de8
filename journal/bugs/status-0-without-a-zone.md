# `rove status` exited 0 although the cluster hung on one zone

**Found** by a tester of the control group. Three minutes after one of three zones died, the status was 0, with two of three voters in one of the other zones.

**Cause.** Shards and voters counted as exposed only if the nodes that were up could do better. With two zones left, or with zones of three, one and one machines, they can't.

**Fix.** The view notes when a cluster of three or more zones can't outlive each, and counts the zones that are down among the three. `voters_behind` is then at least 1, and the status says why.
The nodes of such a zone are not forgotten after an hour, since all would then seem well again. Placement and announced restarts go by the old counts, so a node can still be restarted during the outage.

**Cost.** A script that waits for exit 0 waits until the zone is back or replaced, and for ever with zones of three, one and one machines.

**Tests.** `TestAllSeemsWellOnlyIfAnyZoneMayGo` kills each zone wherever all seems well. `TestAZoneIsMissedUntilAnotherTakesItsPlace` and `TestAClusterThatHangsOnAZoneIsUnderReplicated` have the rest. All fail without the fix.

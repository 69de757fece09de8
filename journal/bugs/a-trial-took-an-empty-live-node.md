# A trial of a backup took an empty live node

**Found** by a tester of backups on real nodes. The live cluster was down, and one of its machines was back with an empty disk. A backup was tried out elsewhere, with other seeds. The live node joined the trial for good, and acknowledged events that the live cluster never got.

**Cause.** A founding calls every address in the backup, and an empty node joined the first cluster that it heard.

**Fix.** A node with no data takes only a cluster that is at its seeds, or has the same list. Pings and searches for a leader carry the list's digest, so a member whose seeds have all left still returns. The same check guards the reset of a cluster that has had no rules. An empty seed that hears some other cluster founds none, and says why.

That check alone would have shut out two nodes that used to join: one that knows its seed by another name, and a wiped founder whose only seed is itself. So a referral counts too, since it either answers the node's own call or comes from a cluster that has the node as a seed. One to a seed that has retired says so, and does not count. At first that went for any seed that was no member, which kept a cluster from taking in new seeds that had founded one of their own.

**Cost.** Ten bytes on each ping. An empty node whose seeds are all gone, and whose list is not the cluster's, now waits until it is given a member's address.

**Tests.** `TestATrialTakesNoEmptyNodeOfTheLiveCluster`, and `TestAnEmptyNodeStillFindsItsOwnCluster` for those that must go on joining.

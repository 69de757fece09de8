# An empty node ignored a leader of the release before

**Found** by a tester of the latest fixes, on real nodes. During an upgrade, a new node knew its only living seed, the leader, by another address, and never joined.

**Cause.** [An empty node wants a seed, a digest of the seeds or a referral](a-trial-took-an-empty-live-node.md). A leader of 13add524 answers with a ping that has no digest.

**Fix.** Such a ping counts too, unless its cluster has ever been restored or recovered, since it may then be a trial. In that case the node still needs the leader's advertised address, or another seed, until the leader is upgraded.

**Test.** A case of `TestAnEmptyNodeStillFindsItsOwnCluster` failed without it.

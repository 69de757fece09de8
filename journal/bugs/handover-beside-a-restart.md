# A handover beside a restart left two copies

**Found** by a tester of copies and members, at `4e200e32`.

Of four nodes, one was in a planned restart when another got SIGTERM. That one logged `handed everything over` with each shard on two disks. Two failures then took 156 of 600 published verdicts.

**Cause.** A departure cut the restart's grace to 3 s, and a former member was let go once two holders had the states.

**Fix.** [One rule](../when-a-disk-may-go.md) says when a disk may go. A departure cuts a grace only if three others can take the seats, and otherwise waits for the node. If that does not come back, the leaving node exits with 1.

**Tests.** `TestALeavingNodeWaitsForAThirdThatIsRestarting` and `TestNoFreedDiskTakesAThirdCopyAlong`.

# A `*` whose resolution a restore had lost reached no receiver

**Found** by a tester of the reopening of marks. A `*` was backed up while it was open, and then resolved. After the restore it was open again, and its key had a new cause. But no webhook heard of that, nor did Alertmanager once `--alert-for` had passed.

**Cause.** A home reopened only a verdict that it saw resolved, and the forwarder delivers a verdict again only if it was reopened.

**Fix.** When a reset marks a key that has a `*`, the home reopens that whether or not it looks resolved, since the lost history may have resolved it.

**Rejected on paper.** The forwarder could deliver all open marks after a 410. But a resolution is not in the stream, so losing one need not give a 410.

**Cost.** Each reset delivers the open marks of its shard once more, and logs one more entry for each.

**Test.** `TestAMarkWhoseResolutionARestoreHasLostIsReopened`.

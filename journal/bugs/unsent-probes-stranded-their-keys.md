# A probe that was never sent stranded its key

Found by a tester of [the fix for stand-ins](stand-ins-never-reach-a-busy-node.md), which widened it from keys of 10,000 events to those of 500.

**How it showed.** A relay lost its database connection once, while 20 keys returned after their expiry. It never sent 18 of them until its restart.

**Cause.** A key counts as being probed from when its row is read. If a query failed before the row was sent, no answer ended that, and leaving the node reset only the rows that had been sent.

**Fix.** A relay with no link to a node probes no key and no entity. It costs one pass over the stalled keys at each failure.
Reading showed the same mistake once more: an entity's probe for such a key was dropped while the list of stalled keys was full. It is now sent.

**Tests.** `TestAKeyIsSentAfterTheDatabaseFailsAmidItsProbe` and `TestAnEntitysProbeIsSentHoweverManyKeysAreStalled`.

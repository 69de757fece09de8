# Before an upgrade was finalized, a removal freed a dead node's only verdicts

**Found** by a tester of upgrades, on real nodes.

**How it showed.** Three machines returned after a recover, and crashed while they handed over. `rove node remove` said that they had left, and 78,529 of 400,000 violations went with their disks.

**Cause.** Format 4 can't note a node's strays, and only a leaving node was presumed to have some.

**Fix.** So is a holder that has gone down after a reset, while what that gave up would still be remembered. The machines whose loss led to the recover went down before it, and are removed as before.

**Cost.** In format 4, the command says to keep the disk of any holder that dies in that time, and fails. The removal itself goes on. The presumption ends with format 4, so a node that is still dead then is let go.

**Test.** `TestFormat4KeepsTheDiskOfAHolderThatFailsAfterAReset`.

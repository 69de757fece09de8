# Going back a release after a restore broke every cursor

**Found** by a tester of the core. A cluster was upgraded, not finalized, restored, and then restarted with `5a0151f3`. Cursors got 400 from then on, even after the next upgrade, and unconfirmed rules took events.

**Cause.** The founding wrote the ancestor's identity into a view of format 5. The old release accepted the disks, and dropped that field when it saved.

**Fix.** A founding raises the format to 6, so the old release refuses the disks. All founders run the new one anyway. A cluster that must be able to go back has to restore with the old binary.

**Test.** `TestARestoreBeforeTheUpgradeIsFinalized` under `-released-binary`.

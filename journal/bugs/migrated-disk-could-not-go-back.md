# A migrated disk could not go back to `5a0151f3`

**Found** by a tester of upgrades (backups-15). A node migrated its disk from format 4, and joined in format 5. The release of that format then refused the disk.

**Cause.** The new store is open when it comes into force, so its files were moved into place only at the next start.

**Fix.** The node closes the store at once and starts again within its process, which moves them. It does not if `rove recover` has ended its wait, since that call must go on, and a recovery leaves no way back anyway.

**Rejected on paper.** Moving the files at the stop would miss a node that is killed. Moving them under the open store would race with its background work.

**Cost.** The log is replayed twice, once in a disk's life.

**Test.** The known bug's test copied a node's steps, so it could not see this fix. `TestEveryFixtureOpens` now looks at the disks of real nodes that were killed after their first start. The tester's script rolls beside `5a0151f3`, which no longer works, so we stopped and started all nodes instead.

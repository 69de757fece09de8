# Finalizing an upgrade let a needed disk go

**Found** while [the rule for disks](../when-a-disk-may-go.md) was extended to format 4, and kept as a test that was expected to fail.

**How it showed.** A holder died while it may have been handing over what a reset went on without. `rove node remove` kept its disk until `rove upgrade finalize`, and let it go afterwards.

**Cause.** Format 4 infers that need from the times of the reset and the death. Format 5 reads a flag that only a running node sets.

**Fix.** The change that finalizes sets the flag for every holder that may have strays. After a recent reset that includes those which seem to be up, since one may have only just died. Only a node's own word clears the flag, and the silence of `4e200e32` is no such word.

**Cost.** Such a dead node's disk is kept even if it had nothing left. For one round of pings after such a finalizing, `rove status` shows strays on running holders.

**Tests.** `TestFinalizingKeepsTheDiskOfAHolderThatFailedAfterAReset`, and `TestFinalizingKeepsOnlyTheDiskOfAnOlderNodeThatDiedAfterAReset` with the released binary.

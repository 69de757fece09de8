# The previous release refused a signed cursor

**Found** by a tester of the core. After a finalized cluster was restored and run by 4e200e32, each cursor got 400 in place of 410, and `rove forward` delivered nothing.

**Cause.** [Signing](undeclared-restore.md) gave cursors a format that 4e200e32 can't read.

**Fix.** That format is gone. A cursor of format 4 ends with exceptions from the usual history, and a later one for a shard replaces an earlier one. So the signature is one exception, and the next undoes it. It adds about 17 characters.

**Test.** `TestASignedCursorIsOfFormatFour`.

# A process that was admitted while it checked its time started again

**Found** by seed 23 of `TestOneOldDiskNeverHidesAChange`, once [pings through a third node](cut-link-downs-a-distant-node.md) had changed the order of messages. The test was right.

**Cause.** A process that has waited long for a leader is ahead of the cluster's time. It may go back only until it has a view, and only after a round trip has confirmed the difference.
If it was admitted before that answer came, it had to start again, although it had done no work yet.

**Fix** (`showView` in `control/follow.go`). A process takes its first view only once its time is no longer in doubt.

**Cost.** Such a process begins a round trip later. It held its work back for that long anyway.

**Test.** `TestAProcessThatIsAdmittedWhileItChecksItsTimeDoesNotStartAgain` fails without the fix. The bug was not seen on real processes.

# A node's own catch-up got it called down

**Found** by a tester of copies and links. One of three nodes caught up over 20 Mbit/s, with eight lanes. It was called down again and again, and 295 to 377 of the 394 to 500 verdicts that were published meanwhile went with the other two disks.

**Cause.** Each lane kept its own 256 KiB or 1 MiB in flight to the learner. Beats waited behind that, since they took the second connection only beside a single frame of 2 MiB. The node's acknowledgements did not count as hearing it.

**Fix.** The control group's messages also take the second connection whenever 16 KiB are undelivered, counting the kernel's buffer. The lanes share the two limits. [Any word now counts](a-link-that-slows-hides-the-third.md).

**Failed attempt.** Counting any word was not enough alone: the node was still called down three times in 5 s, and 43 of 85 verdicts were lost. With all three changes it was never called down.

**Cost.** On a busy link, small control messages go twice, and each may take one more system call. Where all that a distant learner has missed is in one lane, less is in flight, so it catches up more slowly.

**Test.** `TestUrgentFramesGoRoundAQueueOfSmallOnes`.

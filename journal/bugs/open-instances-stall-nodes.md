# Two million open instances stalled the nodes

**Found** while trying the fix for engine-23 on a real cluster. One key had 10,000 triggers under 200 `expect` rules, which is within the promised sizes.
When one event answered them all, other keys waited up to 6.6 s and a node reached 1.2 GB. When they became overdue, other keys waited up to 2.1 s.

**Cause.** A node decodes a monitor on its loop, and a home does so again for each portion of verdicts. Each instance took 64 bytes with pointers, and a timer in a heap.
An answer that had to wait for its portion closed the instance and opened another, which doubled their number.

**Fix.** An instance takes 24 bytes with no pointer, and those of one trigger share a timer (`monitor/instances.go`). One record marks all of a rule's answered instances where they are.

**Cost.** A new kind of record, which `160ee38` can't read. Its own records still load (`TestAnswersThatAnEarlierReleasePutOffAreGiven`).

**Test.** `TestOpenInstancesAreLightToLoad`. Without the fix, 200,000 answered instances took 4 MB, and loaded as 400,000 with as many timers.

**Rerun.** Three nodes and the senders shared three cores of a busy machine, with one run of each case. The answer was acknowledged after 15 s in place of 81 s, and the largest node reached 297 MB.
Other keys waited up to 1.05 s during those two million verdicts, and up to 0.25 s when they were overdue. So loading such a key is still felt, since it stays on the loop.

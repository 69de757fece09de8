# A node that missed an election starts again with no need (open)

**Found** by a tester of [the fix for leaping time](bug-time-leaps-at-a-second-start.md), in seed 459 of the control group's `TestRandomFaults`, the only one of 600 that fails. The first of the two new starts in seed 234 has the same cause.

**Cause.** A node without a leader yields to the time of a later term, even if that comes from the disk of a process that is only starting. It can't yet tell whether its own clock has run through an outage.
It loses nothing by the new start, and takes the right time from the next working node.

**Failed attempts.** A working node that ignores starting ones mends both seeds. But it fetches their state, so it could be elected with a time that has leapt, and timeouts would fire early.
Ignoring them only while its log is too old to be elected mends both seeds too, but not the plain case, since it has their state within a round trip. That only shortens the time in which it must find out, so we took both out.

**Test.** `TestANodeThatMissedAnElectionTakesNoTimeFromADisk` is expected to fail.

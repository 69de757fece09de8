# After a restore, one event with no rules held all doubt

**Found** by a tester of the latest fixes, on real nodes. The operator put the rules again and stopped the marking. One event of an entity that never had rules then made twenty other keys' violations `unsure`.

**Cause.** [Such an event waits for ten minutes](a-restore-dropped-the-events-of-a-newer-set.md), and its sender answers no roll meanwhile.

**Fix.** The end of marking ends that wait, once the backup's own sets are confirmed. While keys are marked, the same triggers are `unsure` even with no waiting event, as a run showed. If the marking is stopped before the rules are put, the wait stays, since a dropped event is worse than an `unsure`. The libraries of the last release can't answer a roll past a waiting event, so a node can't mend that by itself.

**Test.** `TestTheEndOfMarkingEndsTheWaitForLostSetsOnceTheOthersAreConfirmed` failed without it.

# A false hit of a drop filter stopped the violations of `unlinked`

**Found** by a tester of the fixes to long keys and full disks, on real nodes.

**How it showed.** A key that a client had never written hit its filter. Another source's trigger with no match was then `missing_event`.

**Cause.** A suspicion raised the same flag as a notice that was given up, and [`unlinked` had begun to read that](unlinked-ignores-a-dropped-event.md).

**Fix.** A suspicion has its own flag, which only renews marks (`monitor/marks.go`).

**Cost.** If the hit is true, the trigger can be `violated` where the dropped event would have made it `unordered`. The key has its `*`.

**Test.** `TestASuspectedDropKeepsNoUnlinkedTriggerFromBeingJudged`.

**Why that cost stays.** A client that dropped events of X alone, and one that also dropped one of the colliding Y, send the same filter. Y's trigger must be `violated` in the first run, since a suspicion may keep no other source from being judged, and must not be in the second. Nothing in the cluster tells the runs apart.
We tried it again by letting `mayLackEvents` read the suspicion. `TestADropThatOnlyAFilterTellsOfGivesNoUnlinkedViolation` then showed no violation, but the test above failed, so it was undone.

**Reversed.** Of the two runs' promises, the one against a false violation matters more. `mayLackEvents` now reads the suspicion, so that violation is `missing_event` on a key which has its `*` anyway. Every other verdict of the key is still given.
`TestADropThatOnlyAFilterTellsOfGivesNoUnlinkedViolation` checks both, and replaces the test above.

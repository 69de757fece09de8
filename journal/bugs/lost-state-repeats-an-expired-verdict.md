# A lost state gave an expired instance a second verdict

**Found** by a tester of long keys, on real nodes.

**How it showed.** A long key's `satisfied` expired by age, both holders lost their disks, and the trigger was sent again. The same id then read `missing_event`.

**Cause.** The home found repeats only among the verdicts that it still had.

**Fix.** Before verdicts expire, the home notes each source's last trigger among them in the header of a row, which the witness has too. After a lost state it drops the verdicts of triggers up to there (`shard/shedtriggers.go`).

**Rejected.** A tombstone for each instance would be exact, but would grow with the key's events for as long as it lives.

**Cost.** Each source with a trigger has a second row until its key expires. After a lost state, an earlier trigger of such a source that never had a verdict gets none. The key has `state_lost`.

**Tests.** `TestALostStateGivesNoExpiredVerdictAgain` failed without the fix.

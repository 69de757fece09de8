# Another entity's long `within` brought expired verdicts back in a handover

**Found** by a tester of the fixes to restores, as a regression of [an earlier fix](handover-drops-open-monitors.md). Three of five nodes returned after `rove recover`, when 200 keys with a deadline of 3 s had expired with their tombstones.
Another entity had a `within` of 24 hours. All 200 got `state_lost` and their old violations, including 100 that had been used afresh.

**Cause.** The retention of an offered monitor with a deadline counted from the longest `within` of all entities and all versions of the rules.

**Fix.** It counts from that of the monitor's own entity, in its own version. The offer is left unanswered while that version compiles. The longest of all counts only if the version is gone.

**What is left.** A long `within` in the same entity does the same, even if the key never had an instance of that rule. A record's header has only the next deadline, and a witness has no state to find the last one in.
To go by the next deadline alone was rejected on paper, since it loses the verdicts of a monitor with a longer one behind it. `TestAKeysOwnLongWithinBringsNoExpiredVerdictBack` is expected to fail.

**Cost.** A handover can wait for a compile.

**Test.** `TestAnotherEntitysWithinBringsNoExpiredVerdictBack` failed without the fix. The tester's script now lists no verdict.

# A restore left the keys that were written last unmarked

**Found** by a tester of the operator's tools (operator-10). Six or seven of 340 keys lost an acknowledged event in a declared restore, and passed with no mark.

**Cause.** A monitor is marked if it was last touched before the reset, in cluster time. That goes on from a clock which is saved every 500 ms, or 2 s when idle, so a quick reset was dated before the last commits.

**Fix.** A disk that is marked as restored goes on 2.5 s after its saved clock. For a restore that is declared on running nodes, and for `rove recover`, a leader resets no shard in its first 2.5 s.
Moving the clock at every start was rejected on paper, since a crash loop would fire deadlines early.

**Cost.** A restored cluster serves up to 2.5 s later.

**Test.** `TestRestoreMarksTheKeysThatWereWrittenLast` lacked marks without the fix. The tester's script now finds 0 of 270 keys unmarked.

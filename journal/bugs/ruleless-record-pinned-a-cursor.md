# One record with no rules had a restart judge old keys again

**Found by.** A tester of the connectors and files.

**How it showed.** Twenty orders were `satisfied`. The connector was restarted after their retention, and all twenty came again as `violated`.

**Cause.** A partition had one offset for all entities. An event that waited for rules held it for any length of time, and a restart sent everything since, which was half of some keys.

**Fix.** A batch counts each entity's events, and the cursor has an offset for each entity that is ahead of the others. A reader leaves out the events before that. Moving the group's offset back clears those offsets, and a truncated log lowers them.

**Other ways.** A break at such a restart would still give second verdicts. Stopping the partition would let one entity hold up all. Both were only weighed.

**Cost.** A restart still fetches and maps the records since the oldest offset, and keeps their rejects again.

**Test.** `TestARestartSendsAgainOnlyTheEventsThatWaitForRules`. The span connector has no cursor.

**A mistake in the fix.** A tester corrected a mistyped `entity` to one that was ahead, and its waiting records were skipped: 20 of 20 violations never came.
Another mapping now starts with no entity ahead (`TestNoEntityIsAheadUnderAnotherMapping`). That brings the first bug back for a restart that also changes the mapping, which has no test.

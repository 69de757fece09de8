# One record with no rules had a restart judge old keys again

**Found by.** A tester of the connectors and files.

**How it showed.** Twenty orders were `satisfied`. The connector was restarted after their retention, and all twenty came again as `violated`.

**Cause.** A partition had one offset for all entities. An event that waited for rules held it for any length of time, and a restart sent everything since, which was half of some keys.

**Fix.** A batch counts each entity's events, and the cursor has an offset for each entity that is ahead of the others. A reader leaves out the events before that. Moving the group's offset back clears those offsets, and a truncated log lowers them.

**Other ways.** A break at such a restart would still give second verdicts. Stopping the partition would let one entity hold up all. Both were only weighed.

**Cost.** A restart still fetches and maps the records since the oldest offset, and keeps their rejects again.

**Test.** `TestARestartSendsAgainOnlyTheEventsThatWaitForRules`. The span connector has no cursor.

**A mistake in the fix.** A tester corrected a mistyped `entity` to one that was ahead, and its waiting records were skipped: 20 of 20 violations never came.
The next fix had another mapping start with no entity ahead. That brought the first bug back: after another entity's item was corrected, 20 of 20 satisfied orders came again as `inconclusive`.

The cursor now names an entity by a digest of its own items' `entity`, `match`, `key` and `type`. An offset so holds exactly for the events that it was measured on, and a change of mapping clears nothing.
No order came again, and the tester's 20 violations still came (`TestANewMappingSendsNoOtherEntitysEventsAgain`).

**Still open.** An entity whose own items change is sent again from the group's offset, so its expired keys are judged again (`TestANewItemSendsNoneOfItsEntitysEventsAgain`).
An offset for each item would avoid that, and lost on paper. An expired key would then get the new item's events without the others', so a violation that needs both would pass unseen.

**The brokers' copy.** With 300 entities ahead, the offset's metadata had 6,358 bytes. Brokers take 4,096 by default, so by their manual no commit would pass. The imitation has no such limit.
A copy that is too long now leaves those offsets out (`TestNoNumberOfEntitiesThatAreAheadOutgrowsAnOffsetsMetadata`). Only a cluster in format 4 reads that copy, and there a restart with over about 150 entities ahead repeats their events.

# Notes passed for keys, and their answers for events

**Found** by a reader of the code and a tester of deadlines. Triggers with a reference stayed pending for good once their entity had left the rules. A late answer gave expired keys `*` `expired`, and readers got that verdict for the built-in entity of notes.

**Cause.** An answer travels as an event, and notes are stored as monitors. So a host took an answer for a birth under the newest rules, a home revived a key as soon as a host asked for it, and notes had tombstones.

**Fix.** A host guesses no birth for an answer, and drops one whose key has no monitor. A home revives a key only for a commit that gives birth, and never a key of notes.

**Cost.** An event for an expired key takes one more round trip.

**Tests.** `TestANoteReleasesATriggerWhoseEntityHasLeftTheRules`, `TestANotesAnswerRevivesNoExpiredKey` and `TestNotesThatFollowExpiredOnesGetNoVerdict`.

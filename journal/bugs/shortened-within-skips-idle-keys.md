# A shortened `within` left an idle key's deadline alone

**Found** among the known issues. A put for existing keys shortened `within` from an hour to a second, and a key with no further event stayed pending for the hour.

**Cause.** A monitor takes its edition only at an event or a deadline.

**Fix.** After each new version, and when it begins, a home compares the rules of its live monitors with their due editions. If a rule's `within` has fallen, it walks the unfinished monitors and amends the open ones (`shard/shortened.go`). Nothing is stored, so it needs no format.

**Cost.** Such a put writes each open monitor of the entity once, within the budget of chores. Each new home walks again while any live monitor has the old rules. A monitor that can't be loaded at its turn still waits for its old deadline, or for the next home.

**Test.** `TestAShortenedWithinMovesTheDeadlineOfAnIdleKey`.

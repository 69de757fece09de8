# Notices took all of a Go client's buffer

**Found** by a tester of the limits. At twice its capacity, a cluster ended up carrying no event, and went on dropping for minutes after the overload.

**Cause.** An event needed the whole ring to be under `BufferBytes`, but notices could fill it further. So they took all room that was freed.

**Fix.** Notices and reports are counted apart, by runs of bytes, and only when the plain test fails. In the same overload the cluster now carries 68% of its capacity.

**Test.** `TestRecordsThatAreApartTakeNoRoomFromOthers` and `TestNoticesLeaveTheRoomThatIsFreedToEvents`.

# Notices took a pump's buffer

**Found** by a tester of the limits, with the Go library. At twice its capacity, a cluster ended up carrying only notices of drops. The other three libraries had the same rule.

**Cause.** An event needed all that was in the ring to fit the buffer, and notices could go beyond that. So they took all room that was freed.

**Fix.** Notices have a room of their own, and don't count against the buffer. Notes use that room only when the buffer is full, or they would do the same. The library keeps the ends and sizes of such records, merged within 4 KiB, and an emit looks at them only while there are any.

**Cost.** Notices can no longer use a buffer that is empty, so the filter begins once they fill their own room.

The test is `TestNoticesLeaveTheBufferToEvents`.

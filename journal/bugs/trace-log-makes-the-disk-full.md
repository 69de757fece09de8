# The trace log made a disk count as full

**Found** by a tester of the store. With 2.3 GiB of room, every event got 503 while the store had 0.35 GiB and the trace log 0.85.

**Cause.** The store's capacity left out the trace log's bytes, as if they were another program's. The log gives way only below 1 GiB free, and by the formula the disk was full before that.

**Fix.** Those bytes count as room for the store, since the log gives them up as the store grows. It costs nothing.

**Test.** `TestTheTraceLogMakesNoDiskFull`.

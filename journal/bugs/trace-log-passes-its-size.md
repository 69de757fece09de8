# The trace log passed its size for a second

**Found** by a tester of the operator's tools. With `--trace-size 8MiB` and a full log, a burst of an entity with a short retention took it to 11.3 MiB.

**Cause.** The usual part learned the size of the brief part only once a second, and made room at its next write or tick.

**Fix.** The brief part tells it after each write, and wakes it.

**Cost.** None. The log still passes its size by what one write adds, until the oldest file is gone.

**Test.** `TestABurstInOnePartMakesRoomInTheOtherAtOnce` failed without the fix. The tester's script now sees 8.1 MiB at most.

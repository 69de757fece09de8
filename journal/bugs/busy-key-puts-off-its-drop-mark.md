# A busy key put off its mark for a drop without end

**Found** by reading, while fixing [the lapse of filters](drop-filter-lapses-before-its-walk.md). On real nodes, a key in a drop filter that had about 100 events a second had no mark after 10 s.

**Cause.** The mark is given by a timer that fires a little after its time. Each commit of the key set that time to the present again.

**Fix.** Such a timer keeps its first time. That costs nothing.

**Test.** `TestAKeyThatNeverRestsGetsItsMarkForADrop` failed before. On real nodes the key is now marked while its events go on.

# A steady writer kept its block in memory though there was room again

**Found** by `TestADrainerFindsAProgramThatHasRoomOnlyForItsHeader`, which failed once for Java in a full run of CI.

**How it showed.** A program had begun a block in memory on a full tmpfs. Room came back, but the block never moved to the file, so a kill would have lost its newest events, with a mark.

**Cause.** Beside a drainer, a block may move only while all is settled, and the pump looked only at its ticks. A program that emits about as often as it ticks is never settled then. The test's 300 ms had fallen into step with the ticks of 250 ms. At 150 ms, all three libraries failed every time.

**Fix.** A pump also moves its blocks when an answer shows that all is settled. That alone still took up to 32 s, since a pump skips its polls while the file's progress moves, so it now polls at each tick while a block is in memory.

**Test.** `TestASteadyWriterMovesItsBlockOnceThereIsRoom`.

# A rebalance forgot which keys had started after a break

**Found by.** The author of the connector, who recorded it as a cost.

**How it showed.** After a break, each restart or rebalance made the keys under way unsure, though they had started after it.

**Cause.** Only the memory of one spell had the keys that were seen to start.

**The fix that was built and undone.** The cursor noted the offset of the last break. A spell that began in doubt mapped up to 16,384 records since then again, and sent nothing. Keys that had started among them stayed whole.
But its process read nothing else meanwhile, and the guess that this cost only time was wrong. A tester of the connectors restarted one with 64 full partitions of 1 KB records, on three cores of a loaded machine.
It took 8 s instead of 1 s, and in two runs 256 and 244 of 2,304 timely answers were `overdue`. With 32 partitions of 0.5 KB records, none was. Most real topics have had a break, so that is worse than the old bug.

**Other ways.** Keeping the keys in memory across spells helps only if a partition returns to the same process. The cursor has no room for them.

**Still open.** `TestAKeyStaysWholeThroughARebalance` is expected to fail.

**Test.** The undone fix fails `TestARestartAfterABreakDoesNotReadThePastAgain`.

# One idle node's crash marked every live key in a backtest

**Found by** a tester of the archive.

**How it showed.** An idle node was killed, and the archive had all 421 events. The backtest marked all 200 live keys, and withdrew 20 violations of later keys.

**Cause.** Nothing said which keys a gap had taken events of, or that a key was born after it.

**Fix.** [Consecutive numbers](../archiving-what-was-stored.md) prove that a key lost nothing. The tester's script now gives the cluster's 220 verdicts and no mark.
With a node killed at 3,000 events/s, a backtest gave 6,902 marks before, with no event lost. It now gave 171, with 9 lost. Those are single runs, and most of the 171 are likely keys with a resent event, which has no number.

**Wrong guess.** We expected a repeat to be read after its event. With resent events it is often read first, and the archiver then dropped the record that had the number.

**Tests.** `TestACrashThatLosesNoEventMarksNoKey` was expected to fail, and its recording now has numbers. `TestAKeyThatWasBornAfterAGapLacksNothing` and `TestANumberIsKeptThoughARepeatIsReadFirst` are new.

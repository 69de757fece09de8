# Filters hid losses from a backtest

**Found by.** A tester of the archive.

**How it showed.** Four checks exited with 0 or decided wrongly. `--since` left out the mark of keys that had lost an event before. An archive with `--entity` lacked a lost process's `*`, and `--against` hid it. A gap in verdicts got only a note, and 20 `unsure` were decided. A missing `in-force` file made the check use the hour before's rules.

**Cause.** Each filter decided by itself what to hide, and only files of events counted as gaps.

**Fix.** See [what a backtest may hide](../what-a-backtest-may-hide.md). Without `--rules`, a check refuses an archive that has lost its last rules.

**Cost.** An archiver with `--entity` now reads the verdicts of all entities.

**A wrong test.** The case "moved" of `TestFilesAreReadAsPeopleLeaveThem` removed the `in-force` file and expected no gap. It now moves that file with the others.

**Test.** `TestNoFilterHidesALossThatAJudgedKeySpans`, `TestNoDoubtSettlesBesideALoss`, `TestAMissingFileOfRulesIsAGap` and `TestAnArchiveOfOneEntityKeepsLostProcesses` (internal/tools/archive).

# An empty archive passed its check

**Found by.** A tester of the archive.

**How it showed.** An archiver with a misspelt `--entity` kept nothing and gave no warning, and `rove check` exited with 0.

**Cause.** The check failed only if it had left out events of other entities.

**Fix.** A check that judges no event exits with 2, also if none arrived from `--since` on. The archiver warns whenever it reads rules that lack its entity. It does not refuse, since it may be started before the rules are put.

**Test.** `TestABacktestThatJudgesNoEventFails` (internal/cli) and `TestAnArchiverWarnsOfAnEntityWithNoRules` (internal/tools/archive).

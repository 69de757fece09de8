# A full history refused a change of one line

Found by a second tester of the deadlines, in the fix for [the full history](rules-history-full-for-good.md).

**How it showed.** With 19 large versions in use, the newest file was put four times with one more comment. The fourth put got 413, and a refused put leaves the number of the next version as it is.

**Cause.** The change was measured against the version that it would be packed against. That is the newest only for odd numbers, and none at all for a power of two.

**Fix.** It is measured against the newest.

**Cost.** Such a version may take more than 16 KiB to store, so the limit of 48 MiB can come sooner.

**Tests.** `TestASmallChangeOfALargeFileFitsAtEveryVersion` was refused after version 3 without the fix. The earlier fix had changed `TestFullHistoryOfRulesRefusesOnlyNewText` to offer a large text, which was right for the limit of 8 MiB,
but left untested that a small one is refused at 48 MiB. `TestASmallChangeDoesNotPassTheLimitOfAllVersions` checks that again.

**Rerun.** All four puts got 200, and each of the 19 monitors was judged by its own version.

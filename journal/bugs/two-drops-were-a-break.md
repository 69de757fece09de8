# Two drops were a break

**Found by** a tester of this round's fixes, before their release.

**How it showed.** While no connector ran, an old partition and a table that was never published were dropped. Ten violations became `unsure`.

**Cause.** The cursor's digests of the published and of the other tables had both changed, as they do when a table leaves.

**Fix.** A table that leaves is altered, and is still there. The cursor also keeps the oldest transaction that its census did not show, and two changed digests are a break only if an unpublished table was altered from then on.

**Cost.** The two drops are still a needless break if a third, older table is unpublished and was altered since the last census. Only a list of all tables would tell.

**Test.** `TestTablesThatTheLogLosesAreABreakWhetherOrNotAConnectorRuns`.

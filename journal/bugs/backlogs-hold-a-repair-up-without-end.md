# Backlogs with gaps could hold a repair up without end

**Found** by a review of [this journal](../a-repair-near-capacity.md). Copies stand aside for the first 30 s of a backlog, and that time began again after a gap of 0.75 s. So a load that came in waves kept shards short of a copy for as long as it lasted.

**Fix.** While shards that are short of copies are getting them, all backlogs together have 30 s (`core/backlog.go`).

**Rejected.** A budget that refills only in calm would also stop merges from yielding to a second backlog when no copy is missing, which protects no data.

**Cost.** Later backlogs during a long repair share the processors with its copies and merges. The first 30 s still delay a repair, as was chosen.

**Test.** `TestBacklogsWithGapsHoldOneRepairUpOnlyOnce`.

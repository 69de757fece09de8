# Six changes of a topic or a mapping were no break

**Found by.** A tester of the connectors.

**How it showed.** Up to 20 of 20 paid orders were violated after a broker lost its tail with the group's offsets, after compaction, after a changed mapping, on new brokers, on a remade topic with no id, and after a reset of the group.

**Cause.** The reader looked for a list of causes, by notes that the same mishaps erased.

**Fix.** The reader compares the log with the cluster's [cursor](../cursors-in-the-cluster.md) at each assignment and after each poll. Any difference is a break, and so is a skipped offset that no aborted record explains.

**Cost.** One small fetch for each partition and poll, and one for each gap. Any edit of `match`, `entity`, `key` or `type` is a break.

**Test.** `TestOnlyARecordWhosePastTheClusterHasIsSure` and `TestALogThatWasTruncatedUnseenIsReadAgain`.

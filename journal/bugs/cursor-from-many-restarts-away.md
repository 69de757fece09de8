# A cursor that names none of a node's histories gets 410 too soon

**Found** by a tester of the cursors, on real nodes. It is no regression, and it is fixed only in part.

**How it showed.**

- After an undeclared restore from ten restarts ago, a cursor got 410 and 0 of 100 keys were marked. Its node was cut off, or two of three nodes were down, or its reader had a `part`. Otherwise all 100 were marked.
- With no restore at all, a node that had been cut off through nine restarts gave a fresh cursor 410, and the new cursor repeated 59 of 59 verdicts.

**Cause.** A cursor names eight histories. If a node has none of them, either an older backup was restored or the node is far behind, and [only the shards' answers tell the two apart](undeclared-restore.md).
`check` gave 410 without those answers. The new cursor names the node's own histories, so the evidence was gone.

**Fix.** A reader of all shards gets 503 for such a signed cursor while no shard answers. It keeps its cursor, and there is nothing that it could have read.
On real nodes, 100 of 100 keys were then marked after the cut and after the outage, and the node that was behind gave 503 and no repeat.
`TestACursorShowsARestoreFromManyRestartsAgoThoughItsNodeIsCutOff` and `TestANodeThatHasMissedManyRestartsTellsOfNoRestore` failed before.

**Two wider attempts were undone.** Both were run on 11 simulated nodes with all of one shard's members off. A follower tried ten times in ten minutes, and before either it resumed at once.

- With 503 until every shard had answered, all ten tries got 503, so one lost shard kept the follower from the 15 others. That was so after a declared restore too.
- With 503 until one of the reader's shards had answered, the follower of all shards resumed. The follower of the lost shard's part got 503 ten times.

`TestALostShardHoldsUpNoCursorFromManyRestartsAway` guards against both.

**Still open.** These tests are expected to fail.

- If some shards answer and one is silent, the evidence is still lost (`TestACursorShowsARestoreFromManyRestartsAgoThoughAShardIsSilent`).
- The reader of a part asks only its own shards, so it gets no keys marked even with no fault (`TestReadersOfPartsShowARestoreFromManyRestartsAgo`). No fix was built for that.
- It also still gets 410 from a node that is far behind (`TestANodeThatHasMissedManyRestartsTellsAPartOfNoRestore`).

An unsigned cursor is treated as before.

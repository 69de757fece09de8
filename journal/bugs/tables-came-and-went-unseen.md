# Tables came and went unseen

**Found by** a tester of the PostgreSQL source. Its author had suspected the rename.

**How it showed.** A healthy order was `violated`, with no break, after each of these: `ATTACH PARTITION` of a filled table, a detach and an attach, a rename under `FOR ALL TABLES`, a rename and back while no connector ran, `SET UNLOGGED`, and `SET SCHEMA` under `FOR TABLES IN SCHEMA`.
A connector also ended after 10 s if it started while a partitioned table was locked.

**Cause.** The log says nothing of these changes, and the connector watched only the present names of the listed tables. Its first query called `pg_partition_tree`, which takes locks.

**Options.** These were weighed on paper.

| option | finding |
|---|---|
| A digest of all covered tables | Each day's new partition would be a break. |
| Every table in the cursor | Cursors go to all nodes each second, and a database may have 10,000 partitions. |
| The catalog's rows that are newer than a stored transaction id | Frozen rows keep their ids, which come round again. |
| **A census in memory, and a summary in the cursor** | It tells upkeep from loss exactly while a connector runs, and on the safe side otherwise. |

**Fix.** The census has the `xmin` of each table's type, which changes with its name, schema and owner, and that of its row in `pg_inherits`. So a change that was undone still shows. A changed table is a break unless it has never had a row.
A table that has been covered since its creation is no break, however soon it was filled. The `xmin` alone can't tell that, since one transaction may create, fill and attach it, so the command's number is compared too. That gave the same on PostgreSQL 15 and 18, also after `VACUUM FULL` and `FREEZE`.

With 5,000 published tables on a busy machine, the five looks a second take 14 to 17% of one of the server's cores, against 0.2% before.

**When to look.** The first version looked every 200 ms, and whenever the server described a table. That made the first rows of 1,000 tables take 36 s in place of 1.5. It also still gave a false violation if one transaction attached a table and wrote to another, which the server does not describe again.
Now a transaction's rows wait until a look's snapshot has that transaction. One look serves all that have committed, so a reader that lags waits for none, and the 1,000 tables take 1.4 s. The wait is bounded, since a commit may be waiting for a standby.

| rows a second | median from insert to verdict, ms | p99 | the looks' share of a core |
|---|---|---|---|
| 20, before | 19, 21, 22 | 41, 43, 45 | under 1% |
| 20, after | 21, 25, 27 | 45, 48, 50 | 2% |
| 2,000, before | 30, 30, 33 | 50, 50, 123 | under 1% |
| 2,000, after | 33, 33, 33 | 54, 55, 55 | 9% |

These are three alternating runs of 6 s with `pgbench`, on a busy machine. Spacing the looks by the last one's time, and not the quickest's, gave a p99 of 58 to 99 ms.

**Unlogged between two looks.** The first fix missed a table that is unlogged and logged again, since the catalog then shows only a new file, as after `VACUUM FULL`.
But `ALTER TABLE` also makes a new TOAST table, while `VACUUM FULL` and `CLUSTER` keep theirs, so the census now has that. PostgreSQL keeps a listed table logged, so those are left out.
The price is a needless break when a table that is not listed has a column's type rewritten, or has no TOAST table and is vacuumed in full. We prefer that to a false violation.

**Tests.** `TestATableThatWasUnloggedBetweenTwoLooksIsABreak`, `TestATableThatMayHaveUnreadRowsIsABreakAndUpkeepIsNone`, `TestARowIsReadOnlyAfterALookAtWhatItsTransactionChanged` and `TestAConnectorStartsWhileAMigrationHoldsItsLock`.

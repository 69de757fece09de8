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

With 5,000 published tables on a busy machine, the five looks a second take 14 to 17% of one of the server's cores, against 0.2% before. A look for each table's first row then made 1,000 of those take 36 s, so a reader that lags leaves it out, and takes 1.5 s as before. Each figure is of one run.

**Open.** A table that was covered since its creation can be unlogged unseen while no connector runs. A change is found within 200 ms, or at the next row of the changed table, so a row of another table can be judged before it.

**Tests.** `TestATableThatMayHaveUnreadRowsIsABreakAndUpkeepIsNone` and `TestAConnectorStartsWhileAMigrationHoldsItsLock`.

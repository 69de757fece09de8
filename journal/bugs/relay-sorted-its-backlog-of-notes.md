# A relay sorted its whole backlog of notes in each round

**Found by.** A tester of the connectors and files. With 12 million rows in `rove.notes`, 20 of 30 fresh flows were inconclusive.

**Cause.** The relay reads through a view with `security_barrier`, which no `ORDER BY` passes. So each round sorted all rows while the nodes' questions waited. A sort that outlasts the query's 20 s would never let the backlog shrink.

**Fix.** The view has the order, and the query turns `enable_sort` off for its transaction. The query still asks for that order, so no plan can change its result.

| one round, with 2 million rows | with no statistics | after `ANALYZE` |
|---|---|---|
| before | 3.2 s, with a sort of 239 MB | 3.0 s, with that sort |
| only the view's order | 2.7 s, with that sort | 0.9 s |
| both | 0.9 s | 0.9 s |
| the table itself | 0.7 s | 0.8 s |

**Other ways.** We did not try a view with no barrier, since that guards the rows from roles with no grant.

**Test.** `TestABacklogOfNotesIsReadWithNoSort` leaves the server no room for a sort. No release has the view.

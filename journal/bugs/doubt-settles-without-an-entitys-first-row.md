# Doubt settles without an entity's first row while the relay is down

**Found by** a tester of recoveries.

**How it showed.** A database was listed for `order`, and its relay was killed. After `--pending-timeout` it got its first 20 rows for `invoice`. The 20 unsure triggers that required them were all `violated`, in two runs of two. With rows for `order` they were all `unsure`.

**Cause.** Doubt waited for a database only on the entities [of which a relay had read a row](doubt-settles-without-an-absent-connector.md), or which `rove.unsealed` named. The list also began empty after an upgrade, so a rarely written entity was exposed until its next row.

**Options.** With no relay, nothing tells the cluster what the database has.

| option | finding |
|---|---|
| A listed database holds all entities | Chosen, since it alone is exact. We had first rejected it for its cost, but a false verdict is worse than an `unsure` one. |
| It holds only entities with an explicit `settle` | A library's doubt settles by default, and its missing edge can come from a row, as when a callee commits and its answer is lost. The test's default entity settled without such a row. |
| A relay lists the entities in `rove.keys` at its start | That covers the upgrade, but not an entity that is new. It needs a further privilege. |
| A library names the entities that it writes in transactions | That covers all but plain SQL, and changes four libraries. |

**Fix.** A relay lists its database as soon as it reaches a node, and a listed database holds the doubt of every entity. The relays' lists of entities are gone, with their caps of 256 names and 128 bytes, past which an entity was exposed too.

**Cost.** While any database has no relay, every doubt in the cluster waits, and is `unsure` after `--pending-timeout`. An operator must remove a database that is retired. Sure events and deadlines do not wait for it. A database that has never had a relay is still unknown to the cluster.

**Test.** In `TestDoubtDoesNotSettleWhileARelayStaysDown`, two entities get their first rows during the outage. One has an explicit `settle`, and one has the default.

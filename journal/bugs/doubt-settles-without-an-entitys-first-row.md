# Doubt settles without an entity's first row while the relay is down

**Found by** a tester of recoveries. It is open.

**How it showed.** A database was listed for `order`, and its relay was killed. After `--pending-timeout` it got its first 20 rows for `invoice`. The 20 unsure triggers that required them were all `violated`, in two runs of two. With rows for `order` they were all `unsure`.

**Cause.** Doubt waits for a database only on the entities [of which a relay has read a row](doubt-settles-without-an-absent-connector.md), or which `rove.unsealed` names. The list also begins empty after an upgrade, so a rarely written entity is exposed until its next row.

**Why it has no fix yet.** With no relay, nothing tells the cluster what the database has.

| option | finding |
|---|---|
| A listed database holds all entities | It is exact, but one dead database leaves every doubt in the cluster `unsure`. |
| A relay lists the entities in `rove.keys` at its start | That covers the upgrade, but not an entity that is new. It needs a further privilege. |
| A library names the entities that it writes in transactions | That covers all but plain SQL, and changes four libraries. |

**Test.** The case "an entity's first row" of `TestDoubtDoesNotSettleWhileARelayStaysDown` is expected to fail.

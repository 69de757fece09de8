# The relay set aside valid rows that it had never sent

**Found by.** A tester of the connectors (connectors-2).

**How it showed.** With invalid rows under way at a failover, 68 of 100 valid new rows got `refused`, and their monitors were not marked.

**Cause.** As in [the deleted rows](relay-deletes-unsent-rows.md), the update went by `id` alone.

**Fix.** It also compares the digest of the line.

**Test.** `TestLateAnswersTouchNoRowThatTookTheirID` (internal/tools/outbox) holds a node's answers across a failover to a real replica, a `pg_restore --clean`
and a restore of the rows alone. Half of the old rows are invalid. Without the fix, 50 valid rows were set aside.

**Rerun.** The script held: no row was set aside.

# The new schema failed the transactions of services with the earlier privileges

**Found by.** A tester of the connectors, in work that had not been released.

**How it showed.** With the grants that `160ee38` documents, every event failed once the schema had been run again.

**Cause.** Linking a trigger's event reads and updates its row, and services had only `INSERT` on the outbox.

**Fix.** The migration grants `SELECT` and `UPDATE` to each role that has `INSERT`.

**Cost.** Those roles can read the events that wait in the outbox.

**Test.** `TestTheEarlierPrivilegesSufficeAfterTheMigration` (internal/tools/outbox). Without the grant it failed with "permission denied for table outbox".

**Rerun.** The tester's script held.

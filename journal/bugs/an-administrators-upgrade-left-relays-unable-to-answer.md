# An administrator's upgrade left the relays unable to answer

**Found by** a tester of the fixes, before any release had it.

**How it showed.** A database's owner had made the outbox, and a superuser ran the new SQL. The relay logged `permission denied for table homes`, and 20 of 20 healthy parcels were `unsure`.

**Cause.** `rove.names` runs as its owner, which `CREATE OR REPLACE` does not change. The new table `rove.homes` belonged to the superuser.

**Fix.** The SQL lets that function's owner insert into the table, if it can't yet. This costs nothing at run time.

**Test.** `TestAnAdministratorMayUpgradeAnotherRolesOutbox`.

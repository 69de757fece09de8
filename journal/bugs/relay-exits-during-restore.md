# Relays exited while their database was restored

**Found by.** A tester of the connectors (connectors-12).

**How it showed.** Both relays exited with 2 during `pg_restore --clean`, and during a restore into a new database. Later events stayed in the outbox.

**Cause.** A missing database, table or privilege counted as a mistake in the setup, even in a relay that had been working.

**Fix.** Those end a relay only if they were never there: no statement has succeeded, or for a privilege, not that statement. A wrong password always ends it.

**Cost.** A relay whose privilege is revoked now logs and waits.

**Test.** `TestTheRelayWaitsOutARestore` (internal/tools/outbox). Without the fix the relay ended with `database "other" does not exist`.

**Rerun.** The script held: 0 of 4 relays exited.

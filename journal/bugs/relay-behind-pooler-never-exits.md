# Behind PgBouncer, a relay with a wrong password or database never exited

**Found by.** A tester of the engine and the connectors.

**How it showed.** The relay warned once a minute and relayed nothing. Straight to PostgreSQL it exits. No event was lost.

**Cause.** PgBouncer gives all of its own refusals the code 08P01, which the relay took for a passing fault.

**Fix.** For that code the text decides. A failed authentication, or an unknown user or database, ends a relay that has never worked. One that has worked waits, since a pooler says the same during a restore.

**Cost.** None.

**Test.** `TestAPoolersRefusalEndsOnlyARelayThatIsSetUpWrongly` failed in four cases without the fix. In the tester's script the relay now exits 2.

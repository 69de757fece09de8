# A relay said that a database with the earlier schema had no outbox

**Found by** a tester of the table `rove.late`. No release has it.

**How it showed.** On the schema of `160ee38`, the relay sent every row, but logged "the database has no outbox".

**Cause.** It tidies `rove.late`, which that schema lacks, and every missing table got that message.

**Fix.** With no such table there is nothing to tidy.

**Test.** `TestARelayDoesNotMissTheOutboxOfAnEarlierSchema` runs the case on a real database and cluster, and failed without the fix.

# The manual's set-up failed updates

**Found by** a tester of the connectors (sources-10).

**How it showed.** On PostgreSQL 18, `REPLICA IDENTITY FULL` made every update of a published table with a generated column fail, and the connector said nothing.

**Cause.** The server wants every column of the identity published, and the connector took `FULL` to be always enough.

**Fix.** The manual publishes stored columns on 18. A connector refuses to start, with the remedy, if an identity has an unpublished column, or if a table that has had updates or deletes has no identity. A running one only warns, since its end would mend no write and its slot would hold the log. A table with no identity that has had only inserts gets a warning too. A row filter on a column outside the identity is not checked.

**Test.** `TestASetUpThatFailsWritesIsRefusedWithItsRemedy` compares each refusal with a real update.

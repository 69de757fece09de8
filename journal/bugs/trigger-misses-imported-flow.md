# A trigger's event did not follow a token that was imported inside its transaction

**Found by.** A tester of the connectors.

**How it showed.** A worker took a job and its token from a table, imported it, and updated a row whose trigger wrote `released`. 10 of 10 paid parcels were
`violated`.

**Cause.** Such events were linked only to the flow that began the transaction, and to those that called `Emit`.

**Fix.** A statement that runs through the client's own transaction now includes its flow. The client can't see a prepared statement or another driver, so those
call `Include`.

**Other ways.** Having `Import` tell the open transaction would cover them too. But a rollback needs no call, so a long-lived flow would feed a dead transaction
for ever. It was not built.

**Test.** `TestATriggersEventFollowsTheFlowOfItsStatement` (clients), in both languages. Without the fix the Go run gave `violated`.

**Rerun.** The tester's script held.

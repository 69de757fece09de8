# A deferred trigger's event was not linked to its flow

**Found by.** A tester of the connectors (connectors-5).

**How it showed.** A deferred trigger wrote `paid`, and the flow emitted `released` after the commit. 20 of 20 parcels were `violated`.

**Cause.** The client asked which events stand before `COMMIT`, and deferred triggers run after that.

**Fix.** Both clients now call `rove.finish`, which runs `SET CONSTRAINTS ALL IMMEDIATE` first. It does so in a subtransaction, so a failure is undone and the
commit gives the program its usual error, or passes as it did before. An event that a trigger writes after such a failure fails the transaction, since no flow
could hear of it. `Export` runs no triggers.

**Other ways.** Asking after the commit would change nothing for the program, but the relay may have deleted the rows by then, and the event could not follow
the flow. It was not built.

**Cost.** Constraints inside deferred triggers are checked at once. A transaction whose deferred triggers both write an event and rely on deferral fails. New
client libraries need the new schema.

**Test.** `TestEventsOfDeferredTriggersAreLinkedToTheFlow` (clients), in both languages. Without the fix, the Go run had two false violations for the key
`deferred`.

**Rerun.** The script held: 20 of 20 were satisfied.

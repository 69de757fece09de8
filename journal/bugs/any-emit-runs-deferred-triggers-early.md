# Any "emit(" in a function made deferred triggers run early

**Found by** a tester of the clients. `160ee38` does not have it.

**How it showed.** An unrelated function called the program's own `audit.emit`, or had "emit (" in a comment. A chain of two deferred triggers then wrote an invoice for 10, where a plain commit gives 60.

**Cause.** `rove.sql_emits` took that text for a call of `rove.emit`, so the client [ran the deferred triggers early](early-deferred-triggers-change-the-commit.md), which changes their order.

**Fix.** They never run early now. Their events are [late events](trigger-escapes-flow-under-an-orm.md), like those of an ORM's flush. A wrong match costs only two round trips, so the pattern stays.
That also closes the known issue for databases whose functions do call `rove.emit`.

**Other ways.** A narrower pattern would fail the commits of triggers that find `emit` by their `search_path`, and would leave the known issue.

**Cost.** That of late events, now also for deferred triggers.

**Tests.** `TestDeferredTriggersThatCannotEmitWaitForTheCommit` now has such a comment as a second case, and `TestDeferredTriggersKeepTheirOrderWhereSQLEmits` is an ordinary test. Both failed in both languages without the fix.
`TestEventsOfDeferredTriggersAreLinkedToTheFlow` wanted a failure from a valid transaction whose triggers both write an event and rely on deferral. It now wants that commit to pass, with the right verdicts.

**Rerun.** The tester's script gave 60 from both clients, in both forms.

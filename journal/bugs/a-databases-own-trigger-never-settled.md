# A database's own trigger never settled

A tester of the clients listed a shop's types in `rove.unsealed`, as the manual advises, and wrote `shipped` by plain SQL under `when: shipped, require: paid`.
With no faults, 6 of 6 verdicts were `unsure` by default, and 18 of 18 under `settle: 2s`. So a key that only triggers write got no violation, though [seals](../seals.md) promise one.

**Cause.** Whether a doubt may settle was asked of the rule alone. A rule that could miss a connector's event settled only once the key tracked its doubt towards connectors, and only a program's event under an explicit `settle` begins that.
But a database's own event can miss none of that database's. All that it may lack is a library's event.

The first guess was that the trigger counted as following an [outsider](a-logs-events-doubted-without-cause.md). It did not, and tracking it as a connector's doubt would have cured only the explicit setting.

**Fix.** The question is now also asked of the event. Its doubt settles as a library's does if its log is all that the rule may miss, and the key has no outsider of that rule.
Knots are now noted whatever the current event's source, since a program's event can make one that a later trigger of the log must know of.

A program's trigger still settles only under an explicit `settle`. So does the database's, once a program has written an event whose own past the rule reads, such as the `b` of `a -> b`.

**Tests.** `TestADatabasesOwnTriggerSettlesThoughProgramsMayMissItsEvents` failed in all 10 cases. No random test of settling had a connector.
`TestASettledVerdictBesideADatabaseIsTrueOrItsKeyIsMarked` now hides edges in both directions between a log and programs, and compares with the true order. Its 750 histories settled 337 verdicts before, and settle 2,025. It passed 30,000 more.
`TestAKeyThatOnlySQLWritesIsJudgedByEveryKindOfRule` had passed because its events came before their types were announced. It now writes more keys afterwards.

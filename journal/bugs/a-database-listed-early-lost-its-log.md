# A database that was listed for its entities never got its log

**Found by** a tester of recoveries, who read the fix for [doubt beside an absent relay](doubt-settles-without-an-absent-connector.md).

**How it showed.** A relay read one row, and a type was then added to `rove.unsealed`. From then on, `GET /v1/connectors` showed the database with its types but with no `log`.

- The database's own triggers were in doubt towards it. All 20 that should have been `violated` were `unsure`.
- Doubt did not wait for the database on an entity that only `rove.unsealed` named. With the relay down, all 20 triggers were `violated`, though what they required lay in the outbox.

Each showed in two runs of two, and not if the type was listed before the first row.

**Cause.** A relay announces its types as a repeat, and the cluster took a repeat's log only from a connector that it did not know. That was enough while a database was listed only for its types. Since it is also listed for its entities, it is known before it has any.

**Fix.** The cluster takes the log whenever the stored connector says nothing to the rules.

**Test.** `TestADatabaseThatIsListedWithNoTypeGetsItsLogWithItsFirstType`.

# An entity's only set did not get its marks

**Found by.** A tester of the operator's tools.

**How it showed.** A set alone had rules for an entity, and gave it no fields. `rove verdicts --set` listed none of its 20 `*` verdicts.

**Cause.** A mark belonged to the set that gave the fields, or else to `default`.

**Fix.** It belongs to the only set, if there is just one.

**Cost.** Earlier marks stay under `default`.

**Tests.** `TestTheMarksOfAnEntityBelongToItsOnlySet`.

# One old outbox row cost other keys their stand-ins

It was a known issue.

**How it showed.** While a row of an entity with no rules waited, every key that returned to the outbox after its expiry gave `missing_event`.

**Cause.** No stand-in may be sent while the real event could still wait. The relay judged that by the age of the whole table's oldest row.

**Fix.** It asks whether a row of that very source waits, with a number that a stand-in would take. That is one scan, as before.

**Test.** `TestAnOldRowWithNoRulesCostsNoOtherKeyItsStandIns`.

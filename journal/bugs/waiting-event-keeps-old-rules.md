# A waiting event kept a key's old rules

**Found by.** A tester of deadlines.

**How it showed.** Two unrelated events swapped places round a put. A new `never` rule then missed a match that lay wholly after the put, on 20 of 20 keys.

**Cause.** An adoption declined while an event waited, and nothing noted what the key missed meanwhile.

**Fix.** [Waiters are rewritten too](../adoption-at-the-home.md#events-that-wait).

**Cost.** One new record and two flags in format 5. Before that is active, such a key is marked.

**Tests.** `TestNoRulePassesOnEventsThatItDidNotSee`, and `TestNoAdoptionFlipsOrRepeatsAVerdict`.

# A changed `within` gave a false `overdue`

**Found by.** Testers of the operator's tools and of earlier leads.

**How it showed.** The longest possible `within` was shortened to 6 s, and answers after 3 s were `overdue`. Elsewhere 1 s was raised to 10 s while deadlines were held back, and answers that had come after 2 s were `overdue` "within 10s".

**Cause.** A deadline that had been capped moved by the whole difference. An answer that was too late for the old deadline was not kept, so it could not be judged again.

**Fix.** A capped deadline counts from the key's last event. An instance whose key has had an event past the old deadline is `no_start` if `within` grows.

**Cost.** That instance might have been satisfied. It takes a deadline that was held back across the put.

**Tests.** `TestAnEndlessWithinThatIsShortenedCountsFromTheLastEvent` and `TestALongerWithinCallsNoSkippedAnswerOverdue`.

# One slow search limited all rules for good

**Found** by a tester of long keys, on real nodes.

**How it showed.** One trigger of one rule ran out of search. Another rule was then `limit` for 20 of 20 triggers, 30,000 events later and after the slow rule was withdrawn.

**Cause.** The overrun cut the searches of the whole set to a twentieth, and nothing ended that.

**Fix.** It shortens only those of its own rule, and only until the next cut (`monitor/shares.go`).

**Cost.** Each slow rule may use a full search of about 10 ms once in 5,000 events.

**Tests.** `TestALongSearchShortensThoseOfNoOtherRule` and `TestACutEndsTheThrottleOfALongSearch` failed without the fix.

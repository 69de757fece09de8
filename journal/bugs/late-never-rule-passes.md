# A changed `never` rule passed matches that began before it

**Found by.** Testers of the rule engine and of shared clusters.

**How it showed.** `refunded, refunded` gained a guard. Keys with one refund before the put and one after it got no verdict and no mark.

**Cause.** The rule could not use the old events, and only triggers turned that into `no_start`.

**Fix.** An event that could end a match of such a rule marks the key, unless a sure match comes within 2 s. A key that has had no event of the type is judged exactly, so it earns no mark.

**Cost.** A new `never` rule of several terms marks the old keys on which its last term comes.

**Tests.** `TestNoRulePassesOnEventsThatItDidNotSee`.

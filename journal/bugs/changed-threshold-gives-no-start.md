# A changed threshold gave `no_start`

**Found by.** Testers of the rule engine and of shared clusters.

**How it showed.** Only the bound of `count("login", attrs.status == 401)` or `count("*")` changed, and every trigger of an old key was `no_start`.

**Cause.** A total borrowed nothing if its guard had a digit, since its text has decimals rounded. A `*` never borrowed.

**Fix.** Guards are compared with their decimals as written, and a `*` borrows from a `*`.

**Wrong guesses.** We took those for the only two causes. The random test showed a third: a term borrowed only if its rule needed one of a run of equal events, even where the old rule had kept as many.

**Cost.** None.

**Tests.** `TestNoRulePassesOnEventsThatItDidNotSee`, and the reworded rules of the random test.

# A rule that still judged could not be withdrawn

**Found by.** A tester of the operator's tools.

**How it showed.** Keys had a rule from a put for existing keys, whose version had since been freed. A withdrawal said that no version had the rule.

**Cause.** It looked only at plain versions, and not at the puts for existing keys that later versions carry.

**Fix.** It looks at those too.

**Cost.** None.

**Tests.** `TestARuleThatOnlyAPutForExistingKeysStillHasCanBeWithdrawn`.

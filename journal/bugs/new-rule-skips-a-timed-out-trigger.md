# A new rule skipped a trigger that had timed out (partly open)

**Found** by a tester of the core.

**How it showed.** Triggers timed out behind a gap, a put for existing keys added a rule, and the gap was filled. None of 20 keys got a verdict of the new rule. On a long key whose mark had expired, nothing showed that.

**Cause.** A closed waiter counts as having all its verdicts, also in rules that came later.

**Fix.** A key's first adoption gives such triggers `no_start` in each rule with a new name, for up to 1,000 instances. In every other case the adoption marks the key, which also renews a mark that has expired.

**Still open.** After an earlier adoption, the name may belong to a rule that gave its verdict and was removed. The state does not say which names a waiter was closed under, and a second verdict would give one id two readings. So only the mark stands for it. Storing those names was not tried.

**Tests.** `TestATimedOutTriggerHasOneVerdictFromANewRule` failed without the fix, and on three real nodes 20 of 20 keys now get the verdict. `TestATimedOutTriggerHasAVerdictFromTheRuleOfASecondPut` requires the mark, and is expected to fail for the verdict.

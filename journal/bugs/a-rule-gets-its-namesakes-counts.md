# A rule is credited with the verdicts of a removed namesake

**Still open.** `TestARuleIsNotCreditedWithTheVerdictsOfARemovedNamesake` is expected to fail. The verdicts are right, and only the counts of `rove rules` mislead.

**Cause.** A shard stores one total for each entity, rule name and outcome, with no version of the rules.

**Tried.** Each total remembered the newest version among its verdicts, and a home left it out if a later version lacked the rule.
That passed the test, but is no fix. After the new rule's first violation in that shard, the count went from 0 to 2.

**What it needs.** Stored totals and survey answers must tell the lives of a name apart, which changes the format.
Totals of earlier releases can't be split once their verdicts have expired, and the metrics' counters need the sum.

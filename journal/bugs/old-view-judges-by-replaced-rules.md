# A node with an old view judged by replaced rules

**Found by.** Three testers: of clients' records, of the rule engine, and of earlier leads.

**How it showed.** A limit was lowered from 100 to 10 for existing keys while one node was cut off. 600 payments of 50 at that node were then `satisfied`. An added `never` rule missed 200 of 200 matches.

**Cause.** A host adopted by its own view, and the home took any commit that kept a key's rules.

**Fix.** Now [the home adopts](../adoption-at-the-home.md) before it looks at a commit. A new leader that lacks the newest rules holds all commits, and not only those with verdicts.

**Cost.** One more commit for each key after such a put.

**Tests.** `TestANodeWithAnOldViewJudgesByNoReplacedRule`, and the random faults with adoptions.

# A crowded key's home went on checking a withdrawn rule

A lead of a tester of the core, from reading the code.

**How it showed.** In a unit test, a monitor of 1 KiB that the home kept loaded for a crowd still gave verdicts of a withdrawn rule. The home keeps those out of the log, so only the work was wasted.

**Cause.** The loaded monitor was reused while its version of the rules was the same, and a withdrawal does not change a monitor's version. Hosts had been mended already.

**Fix.** It is reused only while its compiled rules are the same.

**Cost.** One more load after a withdrawal.

**Test.** `TestALoadedCrowdLearnsOfAWithdrawal` got the withdrawn rule's verdict without the fix.

**Rerun.** The lead has no script.

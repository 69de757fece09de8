# `rove verdicts --rule` with a misspelt name looked clean

**Found by** a tester of the files and commands (a lead). It printed nothing and exited 0.

**Cause.** The name was only a filter.

**Fix.** If nothing is found, the command asks for the cluster's rules and counts, and fails unless some rule or verdict has that name.

**Test.** `TestAMisspeltNameIsNotARuleWithNoVerdicts` had three misspellings exit 0 without the fix.

# A sum depended on the order of arrival

**Found by** a tester of the engine (engine-30). 600 quotients that cancel gave `satisfied` in one order and `rule_error` in another.

**Cause.** A sum became unknown once it passed 1,000 digits on its way, which depends on the order of its elements.

**Fix.** From there on the sum is kept as its remainder by a prime of 521 bits. A total may have only 38 digits, and such a fraction can be found from its remainder again (`rules/residue.go`). A longer one would pass for a short one about once in 10^78.

Two other ways were weighed on paper. Sums of any length would take gigabytes for a running total. A limit on the common denominator has no order, but would make a right verdict unknown.

**Test.** `TestASumIsTheSameInAnyOrder` compares shuffled sums with `math/big`. Without the fix a sum of 0 was unknown.

**Rerun.** Both keys are `satisfied`.

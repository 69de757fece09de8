# A lender waited long, or lent at the wrong time

**Found** by a tester of the limits. After one pause of 8 s, a timely answer lay in a lent ring for 24 s and was `overdue`. `TestRollCallsKeepNoClientFromLending` also failed on busy cores.

**Cause.** A loan's patience was a multiple of the last answers' times, with no cap, and a lender times no answers. In the test, the look that a roll caused could begin a loan, which the same roll ended at once. That doubled the calm, and the test's rolls come in step with it.

**Fix.** The patience is a second at most, and no loan begins while somebody waits.

**Test.** `TestOneSlowMomentMakesNoLenderWaitLong` and `TestTheLookThatARollCausesBeginsNoLoan`.

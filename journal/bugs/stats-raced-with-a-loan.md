# `Stats` raced with a loan

**Found** by a tester of the rings. Go programs that polled `Stats` reported damaged records when one thread was held up for 0.2 s.

**Cause.** `Stats` took the borrower's progress between the loan's start and the lender's last read, which then found its records at the wrong position.

**Fix.** The lender follows only after that read. Following only on the drainer's goroutine would have left `Stats` stale during a loan.

**Test.** `TestAskingForTheProgressAsALoanBeginsDamagesNothing`.

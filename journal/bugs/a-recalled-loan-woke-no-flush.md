# A recalled loan woke no flush

**Found** by `TestRandomLoansLoseNothingAndCountEachEventOnce`, in one of three runs of CI under the race detector.

**How it showed.** `Flush` waited out its 30 s although every event had been answered.

**Cause.** A look told the client of the borrower's progress, and then recalled the loan for a flush. The recall takes the borrower's progress once more. If that had settled all in between, nothing was left to send, so no answer came, and the client never heard of it. On a busy machine this showed in 1 of 126 runs, and with a pause of 100 ms before the recall in 2 of 2.

**A fix that fell short.** The first one had a recall tell the client. But `Stats` takes the borrower's progress too. If another goroutine called it at that moment, the look saw nothing to wait for, recalled nothing, and told nobody.

**Fix.** A look tells the client last, whether or not it recalls the loan.

**Test.** `TestAFlushHearsOfAllThatItsBorrowerSettles` has the borrower settle at each moment of the look, with and without a call of `Stats`. Six of its cases failed before the first fix, and two after it.

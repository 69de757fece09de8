# A recalled loan woke no flush

**Found** by `TestRandomLoansLoseNothingAndCountEachEventOnce`, in one of three runs of CI under the race detector.

**How it showed.** `Flush` waited out its 30 s although every event had been answered.

**Cause, by reading.** A look tells the client of the borrower's progress, and then recalls the loan for a flush. The recall takes the borrower's progress once more. If that had settled all in between, nothing was left to send, so no answer came, and the client never heard of it.

**Fix.** A recall tells the client of the progress.

**Test.** Only that random test, which is unchanged. The failure was not reproduced, so no test forces this order yet.

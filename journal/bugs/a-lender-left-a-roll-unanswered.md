# A lender left a roll unanswered

**Found** by running `TestRandomLoansLoseNothingAndCountEachEventOnce` many times on a busy machine. It failed so in about 1 of 15 runs.

**How it showed.** A roll came while a Go program's ring was lent, and its answer never came. A real node calls the borrower too, and repeats a roll after a second, so there the cost was that second.

**Cause.** A roll is answered at a look. One that came during a loan caused a single look, which could be too early. Nothing caused another when the borrower settled the rest, or when the lender did so after a recall.

**Fix.** The lender remembers how far the last roll reaches. Until that is settled it looks at each tick, and a recall hurries to it as any other roll does.

**Tests.** `TestALenderLooksAgainWhileARollWaits` and `TestARollThatOutlastsALoanCausesALookOnceItIsSettled`. The random test is unchanged, and then passed 146 of 146 runs under the same load.

**Cost.** A lender wakes once more for a roll that finds events open.

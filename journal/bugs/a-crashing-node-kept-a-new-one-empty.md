# A crashing node kept a new one empty

**Found** by a tester of the core on real nodes. One of six nodes was killed every 6 s, and a seventh had no seat after 42 s.

**Cause.** Each failure or return of a holder held all rebalancing back for 10 s, with no limit on the total.

**Fix.** Such holds last for at most 20 s in a row. Repairs still go before moves.

**Test.** `TestANodeThatKeepsCrashingKeepsNoNewOneEmpty`.

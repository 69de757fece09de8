# A key whose expiry was held back waited for a whole further period

**Found** in two of 28,000 new seeds, where a key outlived its retention. A reader of the code traced both to the sweep.

**Cause.** A sweep that passed over a held monitor planned another look only during a new home's grace.

**Fix.** It always does, after 6 s. That costs a sweep of the due keys every 6 s for as long as one is held.

**Test.** `TestAKeyWhoseExpiryWasHeldBackExpiresSoonAfter`. Other changes had already shifted the two seeds, so a second reader applied just this fix to `4e200e32`. Both seeds fail there without it, and pass with it.

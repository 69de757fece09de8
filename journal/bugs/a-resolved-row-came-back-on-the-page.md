# A resolved row came back on the page

**Found** by running `TestACancelledResolutionLeavesTheNextDialogAlone` several times on a busy machine. It failed in 1 of 7 runs.

**How it showed.** A ticked row was resolved and vanished, and then returned as open. It stayed for as long as the pointer held the list.

**Cause.** While a row is ticked, the page asks for the list and then for the held rows. A resolution between the two removed the row and its tick, and with no tick the page drew the list's older answer.

**Fix.** The answer for the held rows renews the list's answer too.

**Test.** `TestAResolvedRowDoesNotReturnWithTheEndOfItsTick`.

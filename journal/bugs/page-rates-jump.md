# Rates jumped with a second viewer

**Found by** a tester of the page (row 8). A steady 600 events a second showed as 472 to 708.

**Cause.** A node keeps a reading for a second, and the page divided by the time between its own requests.

**Fix.** The reading has `read_at_ms`, and the page divides by the difference of those.

**Test.** `TestRatesGoByWhenTheyWereRead` gives the page readings at uneven times. It runs in Chromium, and failed without the fix.

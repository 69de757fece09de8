# The focus did not return to its row

**Found by** a tester of the page (row 7). Under load, Enter and Escape on a row left the focus in the header.

**Cause.** Opening a key changes the address. The list took that for a change of its filters, and drew the newest rows before the panel had noted who opened it.

**Fix.** The list is drawn then only if a filter has changed, and it holds still while a key that was opened by the keyboard is shown.

**Test.** `TestFocusGoesBackToItsRowInABusyList`. It runs in Chromium, and failed without the fix.

# The page called a stale explanation up to date

**Found by** a tester of the page (row 1). After a holder was killed or a pending rule withdrawn, the open key kept its old content and said "up to date". So did a key that could not be read at all.

**Cause.** To spare the trace logs, the panel read the explanation again only if the monitor's status or one of two counts had changed. It also took an error for a check.

**Fix.** That shortcut is gone. The explanation is read every 2 s, with a longer pause if reading is slow, and drawn again if it differs. Only an answer makes it current. The cost is one explanation every 2 s for each open key.

**Test.** `TestOpenKeyIsUpToDateOnlyIfItIs`. It runs in Chromium, and failed without the fix.

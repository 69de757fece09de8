# Errors showed the password in a node's URL

**Found by.** A tester of the intake, as a lead.

**How it showed.** When a node did not answer, the error had its whole URL.

**Fix.** Messages use the URL with its password hidden.

**Test.** `TestErrorsShowNoPasswordOfAURL` (internal/tools/apiclient) found the password in all six errors without the fix.

**Rerun.** There was no script.

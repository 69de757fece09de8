# `rove resolve` refused a file with a byte-order mark

**Found by** a tester of incidents. Ids from a spreadsheet or from PowerShell's `>` were refused, since the file had a byte-order mark or was UTF-16.

**Cause.** The command read raw bytes.

**Fix.** It reads its input as `rove replay` does.

**Test.** `TestIDsAreReadAsFilesAreSaved` failed without the fix.

# An archive went to the working directory

**Found by** a tester of the archive. `rove archive "$UNSET"` put raw events wherever it was started.

**Cause.** The parser of paths makes the working directory of an empty name.

**Fix.** The command refuses an empty name.

**Test.** `TestAnArchiveNeedsADirectory`.

# An upgrade refused rules that were stored

**Found by** a tester of the engine (engine-27, and a lead on a comment after a minus sign). `fd5eef8` had stored the literal `1e-1200`. After the upgrade no entity had rules, and live keys got 503 for good.

**Cause.** Stored versions went through the same checks as new files, and those had become stricter.

**Fix.** `rules.Load` compiles stored versions, with no limit that came later. A literal of too many digits has the rounded value that it had in `fd5eef8`. Nodes, explanations and `rove rules put` use it for whatever a cluster holds. A comparison of the two releases' compilers showed no other file that only the older one takes. A comment between a minus sign and its number is read rightly in any file.

**Test.** `TestStoredFilesLoadThoughNewOnesAreRefused` and `TestStoredLiteralsKeepTheirValues` failed with "a number can have at most 1000 digits" without the fix.

**Rerun.** The key's next event gets 200, before and after a corrected file is put.

# A gap left keys unmarked

**Found by.** A tester of the archive.

**How it showed.** Ten double charges spanned an archive's second gap, and their keys got no verdict. In another run, a key's start arrived 6 s after a lost event: ten `unordered` became `violated`, with no mark.

**Cause.** A key was marked only at its first gap since its earliest possible birth, which lies `--retain-idle` back. With `starts`, it was taken to be born when its start arrived, although its other events may arrive sooner.

**Fix.** A key is marked at the first gap from a pending timeout before its first event on. The archive's beginning is kept apart, and marks none (`engine/check/exposure.go`).

**Cost.** Keys that begin within a pending timeout after a gap are now marked too. Only a record of each monitor's birth would spare them.

**Test.** `TestAKeyThatMayLackAnEventIsMarked` (internal/engine/check).

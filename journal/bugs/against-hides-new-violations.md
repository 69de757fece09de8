# `--against` hid new violations

**Found by.** A tester of the archive.

**How it showed.** With no fault, new rules gave 40 violations where the old gave none. `rove check --against` printed none and exited with 0.

**Cause.** At a key's end, a verdict that only one set had given was dropped if the other set had any open instance on the key, such as an unrelated deadline of two days. All verdicts after the archive's `through` were dropped too.

**Fix.** `--against` is the difference of two plain runs. The one exception is an old verdict on an instance that the new rules have yet to decide, which is found by running their monitor's timeouts out (`engine/check/differences.go`).

**The other way.** Dropping a new verdict too, while the old rules still wait on that instance, is symmetric. But then a deadline that is cut from two days to an hour would show no missed answer in a day's archive, and exit with 0. So it is printed, with `none` as what it was.

**Cost.** One more expiry for each key with an unmatched verdict.

**Test.** `TestAgainstIsTheDifferenceOfTwoRunsWhereverTheArchiveEnds` (internal/engine/check).

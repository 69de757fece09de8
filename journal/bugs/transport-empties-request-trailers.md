# `Transport` emptied a request's trailers

Found by a tester of the clients (clients-21).

**How it showed.** 10 of 10 checksums arrived empty.

**Cause.** Cloning the request copied its `Trailer` before the caller had filled it.

**Fix.** Only the header is copied.

**Test.** `TestARequestKeepsItsTrailer` got an empty value without the fix.

**Rerun.** 0 of 10 were lost.

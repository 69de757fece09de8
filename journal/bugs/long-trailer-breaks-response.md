# A long token in a trailer broke the response

Found by a tester of the clients (clients-20).

**How it showed.** With `HeaderBytes: 8000`, 10 of 10 streams failed in a Go caller.

**Cause.** The trailer got all of `HeaderBytes`, and net/http reads one within 4 KiB.

**Fix.** A trailer's token takes at most 3,500 bytes, less the handler's own trailers, in both languages.

**Cost.** Keys that don't fit are marked.

**Test.** `TestATrailerFitsItsReader` got "suspiciously long trailer" without the fix, and its twin in `clients/node/test/edges.test.ts` failed.

**Rerun.** 0 of 10 failed.

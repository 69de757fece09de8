# A gateway passed a plain token to outsiders

Found by a tester of the clients (clients-15).

**How it showed.** A public caller could read the origin's trailer, 10 of 10 times through each language.

**Cause.** A copied trailer was sealed only on some paths. In Go, a response that was held to its end skipped that step.

**Fix.** Whatever a handler has copied is taken out on every path, joined and written anew.

**Test.** `TestACopiedTrailerIsSealedForOutsiders` showed an `r1.` token after 8,000 bytes without the fix. The gateway tests in `clients/node/test/edges.test.ts` check the same. Node.js had been mended after `160ee38`.

**Rerun.** 0 of 20 responses had a readable token.

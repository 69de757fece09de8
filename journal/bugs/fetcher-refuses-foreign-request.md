# `fetcher` refused another `fetch`'s `Request`

Found by a tester of the clients (clients-26).

**How it showed.** 10 of 10 calls failed with `Invalid URL`.

**Cause.** It knew a `Request` by the global class.

**Fix.** It goes by the object's tag.

**Test.** "another fetch takes its own Request" in `clients/node/test/dispatchers.test.ts` failed without the fix.

**Rerun.** 0 of 10 failed.

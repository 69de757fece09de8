# A dispatcher's retry lost its token

Found by a tester of the clients (clients-3).

**How it showed.** After `RetryAgent` repeated a call, 9 of 10 correct parcels were violated.

**Cause.** The retry ran in an older call's async context, as in [the pool's bug](undici-pool-invents-edges.md), and only the first attempt's header was taken.

**Fix.** Every attempt carries its call's name. Each has its own trailer too, so that an earlier attempt's end can't settle a later one's stream.

**Test.** The two tests of "retries after an error" in `clients/node/test/dispatchers.test.ts`. Both failed without the fix.

**Rerun.** 0 of 10 were violated.

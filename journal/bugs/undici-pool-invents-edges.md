# A pooled request gave its token to another flow

Found by a tester of the clients (clients-1).

**How it showed.** With an undici pool of two connections, or a shared `RetryAgent`, 30 of 30 true violations were satisfied.

**Cause.** `fetcher` tied a request to the async context in which undici made it. For a queued or retried request, that is the context of whichever call last used the connection.

**Fix.** Each call puts a random name in its `Rove-Stream` field, and undici's events are matched by that name. Async context plays no part.

**Other ways.** Wrapping the dispatcher was weighed on paper. It needs undici's global dispatcher, which Node.js does not export.

**Cost.** About 40 bytes in each request.

**Test.** "each flow gets just its own headers through a pool" and its three siblings, in `clients/node/test/dispatchers.test.ts`. All four failed without the fix. CI runs them on Node.js 20 and 26.

**Rerun.** 0 of 30 were satisfied.

# A page under a compressing layer lost its type

Found by a tester of the clients.

**How it showed.** With gorilla's `CompressHandler` outside the middleware, a handler that only wrote a page sent no `Content-Type`.

**Cause.** The middleware called `WriteHeader` although the handler had not. The outer layer names the type at its first `Write`, which was then too late.

**Fix.** It calls `WriteHeader` only if the handler did, or if nothing has been written. That costs nothing.

**Test.** `TestALayerNamesTheTypeOfAPage` had no type without the fix.

**Rerun.** The page was `text/html`.

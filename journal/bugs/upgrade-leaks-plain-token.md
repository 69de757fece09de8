# A gateway gave outsiders a plain token in a WebSocket's handshake

Found by a second tester of the clients.

**How it showed.** 10 of 10 public callers got the origin's plain token beside the gateway's sealed one.

**Cause.** The middleware stamped the header in `Hijack`. `ReverseProxy` copies the origin's fields after that, and writes them to the connection itself.

**Fix.** After a hijack, `Header` joins and seals whatever has been added since. That also covers a proxy with no `Transport` of ours.

**Cost.** None. A handler that writes the origin's bytes to the connection is still beyond the middleware.

**Test.** `TestAnUpgradesTokenIsSealedForOutsiders` got plain text without the fix.

**Rerun.** 0 of 10 got a plain token.

# `fetcher` took no token over HTTP/2

Found by a tester of the clients (clients-2).

**How it showed.** On Node.js 26, over HTTPS, 10 of 10 plain responses gave a false violation, and 10 of 10 whole streams were marked.

**Cause.** Over HTTP/2 undici publishes fields as an object, and only a list was read. The header still counted as seen, so the response's own was skipped.

**Fix.** Both forms are read, and the response's own header is always taken too.

**Test.** `TestNodeCallsOverTLS`, which CI runs on Node.js 26. Without the fix one call was violated and two were inconclusive.

**Rerun.** 20 of 20 were satisfied.

# A moved length outlived a rewritten body

Found by a tester of the clients (clients-4).

**How it showed.** Behind nginx's `sub_filter`, a download of 2 MiB lost a byte with no error, or failed, 20 times of 20. A later tester cut a gzipped file in half through a Node.js gateway that unpacks it.

**Cause.** To make room for a trailer, the length went in `Rove-Length`, which proxies pass on. The caller trusted it, and threw away the byte that it read ahead.

**Fix.** The length moves only if the request has `TE: trailers`, which nginx removes, and it travels in `Keep-Alive`, which proxies drop. It names the encoding that it counts. The wrappers and the middleware always take it out. A byte that is read ahead is kept. A handler that writes too little has its connection cut, since the caller may no longer know the length.

**Other ways.** Never moving a length is simpler, but would mark every long download through a gateway. A private token in `TE` is an error in HTTP/2, and `fetch` refuses `Connection` options. These were weighed on paper.

**Cost.** Behind a proxy that passes trailers on, such a response has no stated length. With `160ee38` at one end it keeps its length and marks the caller: in the matrix, run once against that Node.js client, no length or body was wrong.

**Test.** `TestAProxyMayRewriteALongResponse` read 4,194,304 of 4,194,305 bytes without the fix. "a moved length does not outlive a change to the body" in `clients/node/test/edges.test.ts` failed too. `TestCrossingsBetweenLanguages` demanded the length through a hop with no wrapper, which is just what can't be trusted. There it now takes the true length or none.

**Rerun.** 0 of 20 downloads failed, and 0 of 9 of the gzipped file.

# A gateway that copies every field keeps a moved length

Found by a second tester of the clients. It is what is left of [clients-4](moved-length-breaks-download.md).

**How it showed.** A Node.js gateway copied all fields both ways, dropped `Content-Length` and shortened a page of 2 MiB. 10 of 10 Go callers got `unexpected EOF`.

**Cause.** The length moves to `Keep-Alive`, which HTTP tells a proxy to drop. This gateway passes it on.

**Fix.** The origin leaves the length in place if the request shows that such a gateway sent it. The caller names its host in `Rove-Stream`, in Go on a second line. A gateway in Go changes the host, and one in Node.js joins the lines. A real proxy names itself in `Via`, `Forwarded` or `X-Forwarded-For`, and is trusted to drop `Keep-Alive`.

The first version also held the length back from a gateway under rove's own middleware, and `TestCrossingsBetweenLanguages` failed. So the middleware blanks the host that its handler might copy.

**Other ways.** The caller can't forgive a short body, since an origin that dies behind such a gateway looks the same. Comparing ports would mark every long answer behind NAT. A probe in `Keep-Alive` would make Node.js's `fetch` throw in a gateway that copies it.

**The limit.** A gateway that breaks HTTP in this way, and leaves no sign in the request or poses as a proxy, can't be told from a direct caller or a real proxy. For a Node.js caller only a changed host is a sign, but its download does not fail.

**Cost.** Behind such a gateway, a long response with a stated length that is written in parts marks its caller.

**Test.** `TestAGatewayThatCopiesEveryFieldMayRewriteALongResponse`, `TestAGatewayThatJoinsFieldsGetsTheLength` and a test in `clients/node/test/edges.test.ts` failed without the fix.

**Rerun.** With a Node.js gateway as a process of its own, 10 of 10 downloads were whole.

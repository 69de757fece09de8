# An outer layer's answer has no token

Found by a tester of the clients (clients-14).

**How it showed.** With `http.TimeoutHandler` outside the middleware, 10 of 10 releases after its 503 were violated.

**Cause.** That layer gives the middleware a writer with a header of its own, and sends none of it at a timeout.

**Fix.** **None: it is still open.** The documents now say to put the middleware outermost, which carries the edge.

**Other ways.** Two ways were weighed on paper, and neither was built. The real writer can be reached only through unexported fields of net/http. A caller could mark every 503 that has no field of ours, but a load balancer's looks the same, so each correct retry would be inconclusive and a double payment would never be judged.

**Test.** `TestAnOuterLayerAnswersInTheHandlersPlace` is marked as a known bug.

**Rerun.** 10 of 10 were still violated.

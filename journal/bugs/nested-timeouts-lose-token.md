# The outer of two TimeoutHandlers answered with no token

Found by a reviewer of the clients, from a tester's lead.

**How it showed.** A server-wide `http.TimeoutHandler` of 150 ms was outside a route's of 5 s. 10 of 10 releases after its 503 were violated.

**Cause.** The middleware guarded only the nearest one's answer.

**Fix.** It also guards each one further out whose time ends no later. One that ends later passes the inner answer on, and is left alone.

**Cost.** None.

**Test.** The case "around another" of `TestATimeoutHandlersAnswerHasTheFlow` had an empty past without the fix.

**Rerun.** 10 of 10 were satisfied.

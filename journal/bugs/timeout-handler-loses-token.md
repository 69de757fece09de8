# An outer layer's answer had no token

Found by a tester of the clients (clients-14).

**How it showed.** With `http.TimeoutHandler` outside the middleware, 10 of 10 releases after its 503 were violated.

**Cause.** That layer gives the middleware a writer with a header of its own, and sends none of it at a timeout.

**Fix.** The middleware reaches the real header and its lock by reflection. It puts a mark there at the start. 50 ms before the deadline it takes the lock, which the 503 needs too, and at the deadline it replaces the mark with the token. If it is late, the mark stands. Other layers of this kind are still not known.

**Other ways.** These were weighed on paper. A caller could mark every 503 that has no field of ours, but a load balancer's looks the same. Stamping at each event would make `Emit` wait for that lock. Holding the lock from the start would hang a handler that writes round the middleware.

**Cost.** It reads four unexported fields of net/http, and does nothing if they change; the tests then fail. A handler that writes round the middleware in the last 50 ms gets the 503.

**Test.** `TestAnOuterLayerAnswersInTheHandlersPlace` and `TestATimeoutHandlersAnswerHasTheFlow` had empty pasts without the fix. `TestATimeoutHandlerPassesOnAnAnswerInTime` checks that no mark is left behind.

**Rerun.** 10 of 10 were satisfied.

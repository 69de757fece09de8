# A gRPC test went on before its server was stopping

Found by running the Go client's tests many times on two loaded cores.

**How it showed.** `TestAServerThatTakesNoMoreCallsMarksItsHandler` sometimes found the order carried, where it expects a mark.

**Cause.** It waited for the connection to leave the state `Ready`. gRPC serves calls before it publishes that state, so the wait could end at once. In all three failures that were logged, the state was still `Connecting`.

**Fix.** The test first waits for `Ready`, as does `TestAHalfCloseCarriesOrderToAServerThatTakesNoMoreCalls`. Their checks are unchanged.

# A cached response invented edges, lost them, and showed a token

Found by a tester of the Go and Node.js clients.

**How it showed.** Behind nginx's cache, 20 of 20 true violations were satisfied after a caller with `roveotel` had filled it. 20 of 20 correct releases were violated if the first caller already knew what the handler read. A browser got the plain token of a service's request.
A response that another flow wrote, as in a long poll, lost that flow's events.

**Cause.** A response's token was the handler's past less the request's, or all of it for a caller that was no library, and it was sealed or not by who asked. A cache gives it to others.

**Fix.** In all four clients, a handler's flow keeps its gains apart, and the response has just those, with the past of any flow that writes it. It is sealed for `GET` and `HEAD`, and always has `Rove-Stream`.
Whatever could bring the request's token in again leaves it out: a second middleware, `Extract`, and the header that a gateway copies. So a wide caller's token no longer overflows a gateway's response.

**Wrong guesses.** Keeping the gains alone was not enough. `Extract` inside the middleware imports the request's token, which made it a gain. Comparing texts can't tell that from a row that has the same token, so the propagator compares the carrier with the request's header.
`Vary: Rove-Context` was weighed on paper. It would end most caching, and some caches ignore it.

**Cost.** It [broke three kinds of caller](responses-that-suited-only-new-callers.md), whose responses now have `Vary` after all. Services that `GET` from each other need the same secret. Callers of `bb9736ec` and `160ee38` still get plain tokens, since they lack that secret, and those of `160ee38` their own past.
A Java caller of `4e200e32` that sets `Rove-Context` by itself no longer gets that token back.

**Tests.** `TestACachedResponseCarriesJustWhatItsHandlerHeard` in the kit, `TestNoLayerRepeatsARequestsTokenInItsResponse`, `TestExtractInsideTheMiddlewareMakesNoEcho`, and those of another writing flow in Node.js and Java.

# A message with no token got no flow from OpenTelemetry

Found by a tester of the Go and Node.js clients.

**How it showed.** Such messages shared their loop's flow, and 10 of 10 races were satisfied. If the loop had none, 10 of 10 correct releases were violated.
An interceptor that called `Extract` in a gRPC stream hid all its messages from the handler.

**Cause.** `Extract` returned its context if the text was empty. And an imported flow takes no streams, since it is usually one message's worker.

**Fix.** `Extract` always imports, unless the carrier is the header of the request that the middleware serves. A flow that a handler imports before its stream has brought any message is no message's worker, so it is unsure of what later ones bring.

**Cost.** Such a handler is unsure, and not sure, of its messages' keys.

**Tests.** `TestAMessageWithNoTokenHasItsOwnFlow` and `TestAHandlerThatCannotFollowAMessageIsUnsure`.

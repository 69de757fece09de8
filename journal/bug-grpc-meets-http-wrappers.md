# Order was lost between `rovegrpc` and the HTTP wrappers

Found by a tester of the clients.

**How it showed.** A grpc-go caller called a connect-go service under `Middleware`. 10 of 10 correct releases were violated after a unary reply, and 10 of 10 in the middle of a stream. The reverse pairing lost the middle of a stream too.

**Cause.** The middleware puts a whole reply's token in the header, and the unary interceptor took only the trailer. Over HTTP a stream says `open` until its trailer has come, which `rovegrpc` neither read nor wrote.

**Fix.** The unary interceptor takes the header too. A stream that is `open` leaves its flows in doubt until the trailer says `end`, and marks them if that never comes. A gRPC server says both to a rove client that takes no tokens from messages.

**Cost.** Whoever acts in the middle of such a stream is inconclusive, as over HTTP. `client.Stream` gains `Doubt` and `EndDoubt`.

**Test.** The three tests of `contrib/rovegrpc/http_test.go` had empty pasts without the fix.

**Rerun.** The first 10 were satisfied, and the second 10 inconclusive.

**Still open.** A tester of the fix showed that a handler under the middleware alone does not follow the tokens in an upload's messages: 10 of 10 releases were violated. The middleware would have to parse gRPC's frames, or mark every such upload, and we have tried neither. `TestAnUploadCarriesOrderToAHandlerUnderTheMiddleware` is expected to fail.

# Order was lost between `rovegrpc` and the HTTP wrappers

Found by a tester of the clients.

**How it showed.** A grpc-go caller called a connect-go service under `Middleware`. 10 of 10 correct releases were violated after a unary reply, and 10 of 10 in the middle of a stream. The reverse pairing lost the middle of a stream too.

**Cause.** The middleware puts a whole reply's token in the header, and the unary interceptor took only the trailer. Over HTTP a stream says `open` until its trailer has come, which `rovegrpc` neither read nor wrote.

**Fix.** The unary interceptor takes the header too. A stream that is `open` leaves its flows in doubt until the trailer says `end`, and marks them if that never comes. A gRPC server says both to a rove client that takes no tokens from messages.

**Cost.** Whoever acts in the middle of such a stream is inconclusive, as over HTTP. `client.Stream` gains `Doubt` and `EndDoubt`.

**Test.** The three tests of `contrib/rovegrpc/http_test.go` had empty pasts without the fix.

**Rerun.** The first 10 were satisfied, and the second 10 inconclusive.

## Uploads

A tester of the fix showed that a handler under the middleware alone does not follow the tokens in an upload's messages: 10 of 10 releases were violated.

**Fix.** For a `rovegrpc` caller's upload, the middleware reads along with the handler, and takes each message's token when that message's last byte is handed over. It leaves the body alone if a proxy's transport reads it. That reads ahead for somebody who takes the tokens, so the middleware would only add marks. It also takes the call that goes ahead of a half-close, with the table that `rovegrpc` has for that.

**Cost.** Each such message is copied, and a compressed one is unpacked twice. A message that the middleware can't read marks its handler. A server that lacks the stream holds its refusal of that call for up to 1 s.

**Test.** `TestAnUploadCarriesOrderToAHandlerUnderTheMiddleware` and `TestAHalfCloseCarriesOrderToAHandlerUnderTheMiddleware` had empty pasts without the fix. `contrib/rovegrpc/upload_test.go` checks compression, a proxy, and that an unread message adds nothing.

**Rerun.** With connect-go on real processes, 20 of 20 releases were violated before, and 20 of 20 are satisfied now, whether the payment came between messages or after the last.

## A grpc-go server with no interceptors

A grpc-go server under the middleware, without `ServerOptions`, still lost those tokens: 20 of 20 correct releases were violated. It reads ahead of its handler, so following what it has read could hide a race.

**Fix** (`client/readahead.go`). The handler is marked for the keys of all that the server has read, and `OnError` names the missing options. The stream's interceptor, if there is one, tells the middleware through the context, which takes the marks back and stops reading along. The reply leaves them out, since the caller has sent those events itself. Such a server also holds the call ahead of a half-close unless it has the stream.

**Cost.** That handler is inconclusive for the keys that its caller emits on while it uploads, even those of messages that it has not taken.

**Test.** `TestAnUploadMarksAServerWithNoInterceptors` and `TestAHalfCloseFindsItsServerAmongSomeWithNoInterceptors` failed without the fix. `TestAServerWithNoInterceptorsDoesNotMarkItsCaller` and `TestInterceptorsUnderTheMiddlewareTakeAnUploadOver` guard what was right before.

**Rerun.** On real processes those 20 were inconclusive. 60 others stayed satisfied: with the options, paid before the call, or released by the caller.

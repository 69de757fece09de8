# An upload with a compressor other than gzip marked a correct handler and its caller

Found by a tester of the fix for gRPC servers with no interceptors.

**How it showed.** Under the HTTP middleware, such an upload made its handler `inconclusive`, even if the caller had emitted nothing meanwhile. With `ServerOptions`, a call by an interceptor ahead of rove's took the mark along and brought it back for good, so the caller was marked too. That also happened with no compressor, for the keys in the messages that the server had read ahead.

**Cause.** The middleware has no dependencies, so it could unpack only gzip. It learned that the server has interceptors only once rove's had begun.

**Fix.** In a program that imports `rovegrpc`, the middleware uses the compressors that are registered with grpc-go. The stats handler of `ServerOptions` takes the stream over, before any interceptor runs.

**Other ways.** These were weighed on paper. To send each message with a token uncompressed would undo the compression for all servers. To send only the first one so, and to promise that in the metadata, would lose an edge silently behind a proxy that compresses anew.

**Cost.** The middleware unpacks such a message a second time, as it does for gzip.

**Test.** `TestAnUnknownCompressorMarksNothingIfTheCallerEmitsNothingWhileItUploads` and `TestAnEarlierInterceptorsCallMarksNobody` failed without the fix. `TestAHandlerUnderTheMiddlewareFollowsTheMessagesThatItHasRead` now demands the order where it took a mark, and `TestAMessageThatCannotBeUnpackedMarksItsHandler` keeps the case of the mark.

**Still open.** A program that does not import `rovegrpc`, or that gives its compressor only to connect-go, is marked as before (`TestAnUploadInZstdMarksNothingWithoutRovegrpc`).

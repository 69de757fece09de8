# The interceptor turned off gRPC's retries of streams

Found by a tester of the clients (clients-17).

**How it showed.** 20 of 20 streaming calls failed with `UNAVAILABLE`.

**Cause.** A header was set before the handler ran. An error then came with a header, which commits the call.

**Fix.** The header is set only when the handler sends it or a message. The caller takes tokens out of messages whether or not the header announced them.

**Cost.** A header that `grpc.SendHeader(ctx, ...)` sends passes the interceptor by. Messages still carry order then, but a caller whose codec can't take it is not marked.

**Test.** `TestStreamsAreRetried` got `Unavailable` without the fix.

**Rerun.** 0 of 20 failed.

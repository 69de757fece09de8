# A gRPC retry lost the token of a half-close

Found by a tester of the fixes to the clients.

**How it showed.** A caller paid after its last message, the first attempt failed with `UNAVAILABLE`, and gRPC retried by its service config. 10 of 10 releases were violated. Once the method's streams [promised the call](grpc-streams-lose-order.md), 20 of 20 were inconclusive, also those with no news.

**Cause.** gRPC sends the messages and the half-close again, but not the call that went ahead of it.

**Fix.** The stats handler of `DialOptions` puts that call's token in the metadata of each later attempt, under the stream's name. The handler follows it when it reads the half-close.

**Cost.** Such an attempt has one more token in its header.

**Test.** `TestARetryRepeatsAHalfClosesToken` had empty pasts without the fix.

**Rerun.** All 30 were satisfied.

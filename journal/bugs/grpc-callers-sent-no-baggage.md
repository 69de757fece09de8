# gRPC callers sent no baggage

**Found by** the author of [tokens in baggage](../tokens-in-baggage.md), who listed it as a limit. [A review of the limits](../limits-of-any-such-system.md) showed that it is none.

**How it showed.** Across a service in `ROVE_BAGGAGE_HOSTS`, a gRPC call lost its edges in both directions with no mark, so a healthy order was violated.

**Cause.** Only the HTTP wrappers read the setting. Go is the only client with gRPC.

**Fix.** Both interceptors put the lossy, sealed token in the `baggage` of a call whose target names such a host. An answer with none of rove's metadata is a lossy token, and so is such an attempt that gRPC retries.
OpenTelemetry's stats handler replaces the baggage after all interceptors have run, so rove's own stats handler adds the token again. It must come after that one. The test has a stand-in for it.
A pattern may also cover a server with the interceptors, which used to send nothing if it had no token. It now sends `rove-stream: whole` to such a caller.

**Cost.** A named server with an earlier library makes its caller needlessly unsure if it has no token. So does a named server whose outer interceptor sends a stream's header.

**Tests.** `TestACallerSendsBaggageToANamedHost` and `TestANamedHostWithTheInterceptorsLeavesItsCallerSure`.

**A mistake in the fix.** A tester found that a stream's caller was unsure if a server with the interceptors set a header and sent no message. Its sign is then in the trailer, and the caller had judged the header alone.
At a stream's end it now judges both together. The case "refused with a header" failed without that.

Another tester showed that `Header` still judged the header alone, which made 20 of 20 true violations `inconclusive`. The caller now decides only at the first message or the trailer.
Until then it is unsure, as after any header with no sign, and a plain host's doubt then goes to the events in between too. The tests are the case "stream's header first" and `TestAPlainHostsHeaderAloneLeavesItsCallerUnsure`.

# OpenTelemetry's `Inject` replaces a stored token

Found by a reviewer of the clients, who read the code. It is open.

**How it shows.** A relay takes a message whose carrier has a token, and injects its own past with no `Extract` first. The receiver neither follows the stored token's events nor is marked for them, so a rule that needs one is falsely violated. A relay with an empty past leaves the token alone.

**Cause.** `Inject` sets the field, as the propagator of the trace context does. rove's HTTP transport joins such a token instead. It can, since it writes to a copy of the header, so what it finds there is never left over from its own last call.

**Failed attempts.** We ran two, and each made the stored token count.

- Joining the two tokens gave a carrier that is used again the past of its earlier messages. That invents an edge, and so can hide a race (`TestACarrierThatIsUsedAgainOrdersNothing`).
- Marking the keys for which the stored token has news marked that case too. It also marked the ordinary relay that extracts, emits and injects (`TestARelayThatExtractsIsNotMarked`), since a clock lists only its latest events and does not show that they follow the stored ones.

A stored message and a carrier that is used again look the same to `Inject`. OpenTelemetry asks for a carrier to be cleared before it is used again, but tracing works without that, so programs can't be trusted to do it.

**What to do.** `Extract` from a stored message before passing it on, which its trace needs too.

**Test.** `TestInjectKeepsAStoredToken` in `contrib/roveotel` is expected to fail.

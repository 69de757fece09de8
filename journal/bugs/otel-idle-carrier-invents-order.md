# A carrier that had lain idle kept its last message's past

**Found by** a tester of the clients. No release has it.

**How it showed.** A worker used one OpenTelemetry carrier for two messages, with 40,000 calls of `Inject` by others in between. 10 of 10 releases that nothing linked to their payments were satisfied.

**Cause.** The [table of written texts](otel-inject-replaces-a-stored-token.md) had forgotten the carrier's text, which then counted as another process's and was joined.

**Fix.** Each carrier's last text is also remembered by a weak pointer, for as long as the carrier lives.

**Cost.** Each live carrier takes about 100 bytes. The dead ones are swept out every 16,000 calls.

**Test.** `TestACarrierThatHasLongBeenIdleOrdersNothing` found the first message's event without the fix.

**Rerun.** The tester's script held.

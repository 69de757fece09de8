# OpenTelemetry's `Inject` replaced a stored token

Found by a reviewer of the clients, who read the code.

**How it showed.** A relay took a message whose carrier had a token, and injected its own past with no `Extract` first. 10 of 10 correct parcels were violated. So were 10 whose message the relay's own process had stored.

**Cause.** `Inject` set the field, as the propagator of the trace context does.

**Fix.** The process remembers a hash of each text that `Inject` has lately written, and by a weak pointer its carrier. Any other text is a stored message's, and is joined, also when the message is injected again for a retry. Its own text in another carrier may be stored or left over, so the keys that only that text lists are marked. Those marks are not passed to a third carrier, or they would pile up in a message whose wrapper is new for each call.

**Failed attempts.** Joining every text gave a carrier that is used again the past of its earlier messages, which can hide a race (`TestACarrierThatIsUsedAgainOrdersNothing`). Marking every text marked that case too, and the ordinary relay that extracts (`TestARelayThatExtractsIsNotMarked`). We had concluded that a stored message looks like a carrier that is used again. That holds only within one process.

**What no library can know.** Take `Inject(a, carrier)` and then `Inject(b, carrier)` in one process. If the carrier was sent in between, the second message must not follow `a`. If it was handed from `a` to `b` over a channel, it must. Neither the sending nor the channel is a call to the library. The old text is then replaced, as the trace context is, and [crossings](../../docs/reference/crossings.md#what-a-client-cant-know) says so.

**Cost.** The table takes up to about 3 MiB, and each `Inject` takes a lock and makes a weak pointer. Fields that are used again under a new wrapper mark the previous message's keys.

**Test.** `TestInjectKeepsAStoredToken` and `TestInjectMarksTheKeysOfItsOwnStoredToken` in `contrib/roveotel` had empty pasts without the fix. `TestMarksDoNotPileUpInFieldsThatAreUsedAgain` guards the bound.

**Rerun.** On real processes the first 10 were satisfied, and the second 10 inconclusive. 10 that were sent with one carrier stayed satisfied.

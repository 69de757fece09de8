# A flow with no past sent its carrier's last token

**Found by** a tester of the fixes to the clients.

**How it showed.** A worker used one OpenTelemetry carrier for two messages, the second from a flow that had emitted nothing. 10 of 10 releases that nothing linked to their payments were satisfied.

**Cause.** `Inject` left the carrier alone when it had nothing to write.

**Fix.** If the carrier holds the text that `Inject` last wrote in it, that text's keys are marked. Emptying it would give a false violation where the carrier was [handed on](otel-inject-replaces-a-stored-token.md) and not sent. A copy in another carrier stays as it is.

**Cost.** Work with no past that is handed such a carrier, and injects with no `Extract`, makes those keys inconclusive.

**Test.** `TestAFlowWithNoPastMarksWhatItsCarrierHadLast` found the first message's event without the fix.

**Rerun.** None of the 10 was satisfied.

**Still open.** Such a copy may be left over too, as may one whose text the table has forgotten, and then it hides a race (`TestCopiedFieldsOfAnEarlierMessageOrderNothing`). A stored message makes the same calls, so only a mark is safe for both. That was not tried, and the test above demands the stored message's order.

# A delegation lost the time that a connector's record had waited

**Found** by a tester of the core, on real nodes with a Kafka connector.

**How it showed.** Five nodes wrote the same keys, and the connector's node was paused for 1.5 s. A quarter to a third of the answers that were late by that much passed under `within: 500ms`.

**Cause.** A live record states its wait in its `Time`. The events of a crowded key are delegated, and a delegation carried `Time` only for replayed events.

**Fix.** From format 7 on, it carries any `Time` that states a wait, which adds about 60 bytes to such an event. Before that, such an event is not delegated, and its host waits for a lease.

**Tests.** `TestADelegatedRecordKeepsTheTimeThatItWaited`, `TestNoRecordIsDelegatedInAFormatThatWouldLoseItsWait`.

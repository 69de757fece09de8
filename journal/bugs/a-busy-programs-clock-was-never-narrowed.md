# A busy program's clock was never narrowed

**Found** by a tester of the fixes to the rings. A Node.js program blocked its event loop for 1.5 s at a time. It emitted each answer right after its trigger, under `within: 1s`, and 7 of 8 were `overdue`.

**Cause.** A probe called its next roll only after an answer, so each roll arrived just after a block had begun, and waited for all of it. The [span](../a-pumps-clock-is-a-span.md) stayed as long as a block, and the ring was held for only 400 ms.

**Fix.** A probe calls a roll every 20 ms until the pump has answered, so the last one that the pump finds is fresh. The ring is held for up to one and a half times the span, and 5 s at most.

**Cost.** The first events of a line that is slow, or whose program is busy, wait for one round trip or one block.

**Not done.** Two events of one ring share their clock's error, so the span need not count between them. But a monitor does not know which events share a ring, and telling it would change the log's format.

**Test.** `TestABusyProgramsRingIsReadWithANarrowSpan`.

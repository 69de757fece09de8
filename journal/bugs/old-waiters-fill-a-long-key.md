# Events that had timed out filled a long key

**Found** by a tester of long keys and a tester of the core, on real nodes.

**How it showed.** One writer lost an event and wrote 66,000 more. From then on, 200 of 200 acknowledged triggers of other writers that overtook their past got no verdict. With 120 bytes of values each, 54,000 shut out even triggers that came in order.
A gap in each of 28,500 short flows took a node past 1 GiB at every cut. After one drop, each new generation of that process took 16 ms.

**Cause.** A waiter that had timed out kept its record, its sources and their ports for good. An event that found no room was forgotten with no verdict. A waiting event that resumes stored an edge to every earlier generation.

**Fix.** Such waiters have an allowance, and the others [lapse](../events-that-lapse.md) (`monitor/giveup.go`). So does an event with no room, whose triggers get `limit`. An event that resumes leaves out the generations that another already waits for.

**Cost.** A flow with more timed-out events than the allowance is not judged again if its missing event comes after all. The state has three new records, and rows have a new end, from format 5 on. Each generation behind a gap still looks through up to 10,000 earlier ones, until they lapse.

**Tests.** `TestAKeyAgesThroughThousandsOfGaps` compares random keys with the oracle. It, `TestOldWaitersLeaveRoomForNewEvents`, `TestATriggerWithNoRoomToWaitGetsOneVerdict`, `TestAWriterBehindAnOldGapTakesNoRoom` and `TestGenerationsBehindADropTakeLinearRoom` failed without the fix.

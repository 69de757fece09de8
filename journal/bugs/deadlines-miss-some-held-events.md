# Deadlines and expiry missed some events that reached a node in time

**Found by** a second tester of the deadlines, in the simulator. These were left by the fixes for [held events](deadlines-run-while-rove-waits.md) and for [the full history](rules-history-full-for-good.md).

**A flooded node.** It reported its queue only once that had waited for 0.4 to 0.8 s, and deadlines have a slack of 0.1 s, so an answer behind a flood became `overdue`.
A host now reports in the first tick in which its queue is 60 ms old. That report goes to every home and stands for the events that follow, so there are still at most two or three a second.
Naming every waiting key had fed overloads, and a slack of 1 s would have delayed every timeout. The cost is that a queue of 60 ms at any node delays the cluster's timeouts by 2 s.
`TestNoDeadlineFiresWhileAFloodedNodeHoldsItsEvent` failed without this. A body that waits unread for its turn is still not reported.

**A shard that was down.** It heard of no refusal, so its sweep could expire a key before the sender's next try, which then got `expired`.
A home that is new or has stalled now serves for 12 s before it expires a monitor from before that time. The grace adds up across epochs, so endless failovers don't stop expiry.
A first form also took any gap between two ticks for an outage, which put expiry off after each leap of the clock and failed seven tests. `TestAMonitorOutlastsAnOutageThatHoldsUpItsEvent` failed without the fix.

**A node that is cut off.** No system can wait for it. It can't say what it holds, and the others can't tell it from a dead node, so they would have to fire no deadline for as long as any node is gone.
A bounded wait only moves the time at which the same happens. The event is not acknowledged, so the promises allow this, and now say so. `TestAnEventThatACutOffNodeHoldsComesTooLateButIsTaken` checks what does hold.

**Versions that monitors use** can't be freed, so their room has [a bound](rules-history-full-for-good.md#the-bound-that-stays).

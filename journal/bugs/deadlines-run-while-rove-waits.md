# Deadlines ran while rove itself held the event

Recorded by the project (R17), and listed as a limit in the rules' reference.

**How it showed.** A trigger got `missing_event` while the event that it lacked was at a node. Besides searches and fetches, the simulator showed it for an event in the queue for another host's lease,
for one that node after node refused with 503, and for one that waited while its shard committed nothing but kept its leader.

**Cause.** The home did not know what hosts hold. And only a new home gave waiting events time to arrive, not one that had stood still.

**Fix.** Hosts [report what they hold](overdue-during-search.md), also in their admission queue once it has waited there for [60 ms](deadlines-miss-some-held-events.md). A home that has not served for 0.5 s begins a grace of 2 s, as a new one does.
Events that arrive within a grace hold back all of their key's deadlines, since they may be retries of refusals that the home never heard of.

**Not covered.** An event that no node has taken in, such as one that waits in its client. A node that can't reach the home can't report. A node that refuses more than 16 keys in 400 ms holds deadlines back for only about one retry of the others.

**Cost.** A deadline that falls into a stall of its shard fires up to 2 s after the stall.

**Test.** `TestNoDeadlineFiresWhileANodeHoldsItsEvent` failed in each of these cases without the fix. `TestEventsInTheQueueAreReported` covers the admission queue.

**Rerun.** The row has no script. Those of engine-13 to engine-15 hold.

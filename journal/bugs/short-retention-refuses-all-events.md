# One entity's short retention made nodes refuse all events

**Found by** a tester of the fix for [stale posts](woken-node-takes-stale-posts.md), which caused it. No release had it.

**How it showed.** With `retain: 30ms` on one entity, a node answered 503 to 40 of 40 posts of another, while `/readyz` gave 200.
With `retain: 1s`, a pause of 0.6 s made a node refuse the other entity for 3 s, and an answer that had come in time got `overdue`.

**Cause.** A node took any gap of half the shortest retention for a pause, even the 20 ms between two ticks. It then refused every entity's events, and told no home of them.

**Fix.** A pause lasts at least 1 s. The node refuses only the batches with an event of an entity whose retention is at most twice the pause, and reports them as it does other refusals, so that their deadlines wait.

**Cost.** An entity with a retention of under 1 s has no guard against a shorter pause. Events that share a batch with a refused one are refused too.

**Tests.** `TestEventsThatAreRefusedOnArrivalAreReported` failed without the report, and `TestEventsAreRefusedAfterAPauseOfHalfTheirRetention` without the least pause.
The second replaces a test that knew only one retention, and keeps its bounds.

**Rerun.** In both cases the first post got 200, and the answer was `satisfied`.

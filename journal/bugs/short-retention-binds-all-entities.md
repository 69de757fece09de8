# One entity's short retention made clients drop the events of all

Recorded by the project (R13, K34).

**How it showed.** With one entity whose retention is 2 ms, the Go client gave up an event of another entity after its first refusal, though that entity is kept for an hour.

**Cause.** A stream's hello had one retention, the shortest of any entity. Clients resend for half of it. Nodes have always recognised repeats by each entity's own.

**Fix.** The hello goes on with the cluster's usual retention and the entities that have a shorter one. Both client libraries go by the event's entity, also for how long they continue a key's numbering.
A node ends a stream when any entity's retention falls. Earlier clients ignore the new fields, and keep to the shortest.

**Not changed.** `retain_ms` is still the shortest, so `rove emit` and `rove replay` stop trying that early, with an error.

**Cost.** None.

**Tests.** `TestOneEntitysShortRetentionLeavesTheOthersAlone` dropped both events without the fix. `TestAStreamLearnsEachEntitysRetention` covers the node, and "one entity's short retention ends only its own repeats" the Node.js client.

**Rerun.** The row has no script.

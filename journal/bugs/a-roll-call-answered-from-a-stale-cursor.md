# A restarted connector let doubt settle before an entity had caught up

**Found by.** A tester of the connectors.

**How it showed.** An entity got its rules just after its connector was killed and restarted. 20 of 20 triggers were settled as `violated`, while their steps still lay in the topic.

**Cause.** A cursor stored how far the entities had come that were not waiting for rules. That went stale as soon as rules came, and only the partition's next reader could correct it.

**Fix.** That offset is gone. A node lists the entities that have rules with the cursors, and a roll call waits for each one's own place.

**Test.** `TestDoubtSettlesOnlyOnceAnEntityWithNewRulesHasCaughtUp`.

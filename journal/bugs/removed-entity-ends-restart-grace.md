# A removed entity's retention ended a planned restart's grace

**Found** by a tester of aged clusters.

**How it showed.** A set with `retain: 1s` was put and deleted, and never had a key. A later planned restart of 15 s cost the node all 12 of its seats.

**Cause.** An absent member is replaced once the log that is kept for it may hold expired data. Any expiry counted, and was measured against the shortest retention that any entity had ever left behind.

**Fix.** A seat notes the last expiry of each entity. A removed entity's retention counts only if the kept log has an expiry of that entity, so its data is erased as soon as before.

**What is left.** An entry that sheds a long key's verdicts names no key. A home that did not propose it still takes the shortest retention of all (`TestARemovedEntitysRetentionShortensNoGraceAtANewHome`, expected to fail). A removed entity also still sets the pace of sweeps and erasures.

**Test.** `TestARemovedEntitysRetentionShortensNoRestartsGrace` was an expected failure. On four real nodes the restarted one now keeps 12 of 12 seats.

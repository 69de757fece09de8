# A node that woke from a long pause took in stale posts

**Found by** a tester who checked a record of clients' requests.

**How it showed.** With `retain: 10s`, one node of five was paused for 18 s. Twenty senders posted to it, gave up after 1 s, and were acknowledged elsewhere. When it woke, all twenty keys got `*` `expired`.
With a `retain-idle` of 4 s too, each verdict came a second time.

**Cause.** A node dates a request from when it reads it. The posts had waited in its sockets while their keys expired.

**Fix.** After a gap in its loop of half an entity's retention, a node refuses what it holds, and that entity's events for 3 s (`node/waking.go`). That covers posts and streams alike, and requests that were half read at the pause.
The wall clock counts too, since only that runs while a machine is suspended. A request that a proxy or the network holds for so long is not covered, nor one that takes the woken node over 3 s to read.

**Cost.** Live senders of that entity get 503 from that node for those 3 s. The first form [refused far more](short-retention-refuses-all-events.md).

**Tests.** `TestANodeThatWakesLateMarksNoKeyThatWasJudged` runs real nodes, and its old post got 200 without the fix. `TestEventsAreRefusedAfterAPauseOfHalfTheirRetention` checks the times.

**Rerun.** No key got a mark and no verdict came twice, in both forms of the tester's script.

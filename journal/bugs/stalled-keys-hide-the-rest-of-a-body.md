# Keys of stalled shards hid the rest of their body

Found by a tester of the intake (intake-2) and by a tester who checked a record of requests (record-5). With both holders of some shards down, healthy keys that followed 1,200 or 9,000 stalled ones in a body were never checked, however often it was sent.

**Cause.** The view calls such a shard normal, so its keys took the limiter's places. Only an overtaking commit frees a place, and none could start. After 2.5 s the rest of the body expired in the queue.

**Fix.** A host finds out for itself which shards are stalled (`host/stalls.go`). One that has served nothing for 250 ms, or for three times the longest recent commit, gets only probes. Its other keys are parked with no place. The first event that it serves, or a new leader, ends the stall.

**Failed attempts.** At first a stall also freed the places of the operations in flight, and each stalled shard could have a probe. A sudden flood answers nothing for about a second, so all shards looked stalled, and `TestOverloadedClusterRunsAtItsCapacity` took three times as long. Following the longest commit halved that. It passed again once those places stayed taken, and the probes had one budget for the host.

**Cost.** The first keys for a shard that has come back wait for a probe. Behind 10,000 keys of 205 shards that a host does not yet know to be stalled, a healthy key waits 1.1 s in the simulator. We had aimed for 1 s, and the test allows 1.5.

**Test.** `TestStalledKeysHideNoneThatFollowThem` had 0 of 20 healthy keys acknowledged without the fix. Both scripts now hold. `TestDearSenderYieldsUntilItIsOverdue` leaves its only shard silent for a second, so it now first tells the host that the shard is slow. Its assertions are the same.

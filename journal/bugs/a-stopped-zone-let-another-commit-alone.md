# A zone that was shut down let another commit alone

**Found** by a tester of the latest fixes, on real nodes. Four holders were in the zones a, a, b and c. Zone b was cut off, and c's node got SIGTERM, and exited with its handover unfinished. Zone a then acknowledged alone, and its loss took 200 of 200 published violations.

**Cause.** A node that was leaving or had left never counted towards the three zones.

**Fix.** It counts while shards need its disk and under three holders are up, so that its handover can't be finished. The first attempt looked only at seats, but the node had given those up, and was a former member. The second kept the node from ever exiting, since it waited for a commit that needed another zone. So it no longer waits for one.

**Cost.** Events wait in that case, until a zone returns or an operator removes the nodes or runs `rove recover`. A node whose handover can be finished still takes its zone out of the cluster.

**Test.** `TestAZoneThatStopsWithItsSeatsLetsNoOtherCommitAlone` failed without it.

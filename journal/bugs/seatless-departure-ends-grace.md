# A node with no seats ended other nodes' graces by leaving

**Found by** a tester of the operator's tools (operator-11). A node that was restarting lost all its 615 seats, and was copied in full, when a node with `--no-shards` got SIGTERM five seconds later.

**Cause.** A departure needs whole shards, so it cuts the longer graces short. `absences.update` took any leaving node for a departure. Nodes without shards are meant to come and go, so in a real fleet this would have ended most graces, also a lost zone's.

**Fix.** Only a leaving node that has a seat counts.

**Test.** `TestANodeThatLeavesWithNoSeatsEndsNoGrace` counted 1,280 copies for a restart and 2,559 for a zone without the fix, and none with it. In the tester's script the node keeps its 615 seats.

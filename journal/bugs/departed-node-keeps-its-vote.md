# A node that had handed everything over was still a voter

**Found** by a tester of the core (core-8). One of three nodes exited 0 and its disk was thrown away. Another restarted a second later, and waited for the one that had left.

**Cause.** In a group of three with no successor, the node was let go first, and its vote went 3 s later.

**Fix.** The vote goes once the node's last seat has, and only then is the node let go. If the vote can't be moved, the node exits 1 and says so.
The vote stays during the copying, since a group of two outlives no failure.

The new timing showed an older race in `TestHandoverTellsAStoppingClusterFromDeadTakers`. When all nodes stopped together and two changes arrived out of order, a node forgot that it was behind, and waited 30 s.
Keeping the last nodes for 100 ms so that it could fetch did not help alone, since it never asked. It now remembers the highest index that it has heard of.

**Cost.** A group of three falls to two 3 s sooner, and a whole cluster takes 100 ms longer to stop.

**Test.** `TestANodeThatHasHandedEverythingOverHasNoVote` lets each of three to six nodes leave, and restarts another at once. Without the fix the first was let go as a voter. The tester's script now holds.

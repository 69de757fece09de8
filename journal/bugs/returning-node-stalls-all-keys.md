# A node that came back stalled every key

**Found** by a tester of the core (core-9). One of three nodes returned after 20 s under load, and a new key's event waited 5 to 7 s.

**Cause.** It was an acceptor at once, which raised the quorum from two to three. No shard committed until it had its whole backlog.

**Fix.** A third member stays away, as a learner, until the leader has brought it to within about 0.2 s of the log's end. A new node does too, if the log is being kept.
A shard that can't commit without a member sends to it ahead of those that can.

Committing on two is enough for a hop, but a verdict must be on three disks when three machines are up. So the home withholds new verdicts until the learner counts.

**Cost.** One more epoch for each return among three nodes. While the node catches up, new verdicts wait, and so do listings and the lookups of keys that have one. They waited before too.

**Tests.** `TestThirdNodeCatchesUpWithoutStallingHops`, with the node's own disk, an empty one and another node. With learners switched off, an event waited 1.2 to 2.1 s in five of its six cases.
A planted bug shows that the ledger notices a verdict that is not withheld. The script's longest wait fell from 5.5 s to 0.1 s.

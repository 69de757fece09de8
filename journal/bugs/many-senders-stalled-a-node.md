# Giving many senders up stalled a node

**Found by** a tester of doubt and deadlines.

**How it showed.** One stream named 50,000 senders and closed. After the pending timeout, the node acknowledged nothing for 17 s.

**Cause.** Forgetting a sender walked the whole roster, and each notice had a goroutine of its own.

**Fix.** A sender is marked, and the roster is swept once a round. At most 256 notices are under way. The tester's script then saw a longest wait of 0.1 s.

**Cost.** None that was measured.

**Test.** `TestManySendersAreGivenUpInOneSweep`.

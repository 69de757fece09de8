# Four voters never elected a leader after two swapped addresses

**Found** by the tester who checked records of requests (record-3). All five nodes ran, and none was ready after 20 s.

**Cause.** A voter learned another's new address only from Raft messages of its own term. A pre-vote carries the next term, so the two that had not restarted answered to the old addresses for ever.

**Fix.** Any Raft message that is meant for this voter now gives its sender's address. Only those of the present term count as a sign of life for the leader, as before. It costs nothing.

**Test.** `TestVotersThatSwapAddressesElectALeader` swaps every pair among three, four and five voters. Without the fix it had no leader within 15 s. The tester's script now holds.

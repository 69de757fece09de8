# A voter that moved while its old process ran never caught up

**Found** by a tester of the operator's tools. A node was started at a new address before its old process had stopped, and `under_replicated` stayed at 1 until the leader restarted.

**Cause.** A node sends Raft's messages to where a voter last spoke from, since all may have moved while they were stopped. The old process spoke last, and a follower says nothing unasked.

**Fix.** While that address differs from the view's, the messages go to both. A voter ignores those that are for another.

**Test.** `TestAVoterCatchesUpAtANewAddressThoughItsOldProcessAnsweredLast` failed before. The tester's script failed at the second or third move, and now holds for all 16.

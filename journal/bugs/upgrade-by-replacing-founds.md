# New seeds founded a cluster beside one of an older release

**Found** by a tester of the operator's tools (operator-6). Machines were replaced in turn, and the third new seed founded a second cluster. 200 of 200 double charges had no verdict.

**Cause.** Founding did not know of refused handshakes, and the transport remembered only those that it had dialled. Here it is the old nodes that dial.

**Fix.** A seed takes no part in founding within 3 s of a handshake that failed for its release or its key, in either direction. Callers that don't speak the protocol at all don't count.

**Cost.** A stray node with a wrong key that keeps dialling a seed holds a new cluster's founding up. `/readyz` names it.

**Test.** `TestSeedsDoNotFoundWhileANodeOfAnotherReleaseCalls`. Without the check, the seeds founded a cluster. The tester's script now finds the new nodes waiting.

# A peer that died right after a dial was not reported

**Found** by `TestDeadPeerIsReportedAndRestartedPeerIsReached`, which failed about once in some hundred runs under the race detector.

**Cause,** by reading. A link that ends is dialled again, which is what reports a dead peer. If it ended before its own dial had returned, that dial still seemed to be under way, so no new one began until the next frame.

**Fix.** A dial that succeeded begins another if its link is already gone.

**Test.** That one, which shows it only by chance.

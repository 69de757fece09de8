# A doubted spare was never found late

**Found by** `TestALostZoneHoldsNothingUpAndCopiesNothing` under another random stream. Just after a zone was cut off, one event waited 223 ms where the others took 30. We first blamed the detours.

**Cause.** The shard's backup and its first spare were both in that zone. The leader sent the entry to the spare, and then took another shard over from that same node, which marked it as doubted.
Leaders turn to a further spare only when a peer newly becomes late, and a doubted one was late already. So the entry waited for the probe of members, after 200 ms.

**Fix** (`replication/peers.go`). Any answer that becomes overdue is news.

**Test.** `TestAnOverdueAnswerIsNewsEvenOfADoubtedPeer`. The zone's test had waits of 122 and 223 ms in two streams of twelve, and has neither now.

# An old cluster would have read no pings

**Found by** a second reader of [the new origin of time](a-backlog-older-than-its-cluster.md), in the code.

**Cause.** The router's pings and pongs carry cluster times, and their reader refused any beyond a 64th of the range, which is 4.6 years. With the new origin a cluster would get there after 3.5 years. It could then find no detour round a cut link.

**Fix.** Any time is read. Nothing multiplies one before it has been checked against the node's own.

**Test.** `TestPingsAndPongsAreReadInAClusterOfAnyAge` failed before.

# Distant nodes passed a detour back and forth

**Found** by a tester with recorded runs, and explained by a tester of the fixes for slow links. A node was 150 ms from all others. In about half of its starts, it and one peer took turns at a useless detour for ever, with a warning each second.

**Cause.** A slow handshake gave the first detour, which ended at once. The peer took it on that node's word, and its own pings then said that the link was cut. Those came just after the second in which a node that has gone direct ignores such word.

**Fix** (`routing/detour.go`). A node that was told of a detour passes that on only once its own pings show the cut.

**Test.** `TestADetourToADistantNodeEndsWithItsCause` fails without the fix.

# Headers and searches were bounded only by their number

**Found** by a tester of overloads. 3,000 unfinished headers took 1,055 MiB, with no token. Eight searches among keys of 60 KB took 800 MiB.

**Cause.** Each connection could have 256 KiB of header, and each search a thousand verdicts of any size, at every shard and at the asking node.

**Fix.** A request whose header passes 32 KiB needs one of 64 places until it ends (`server/node/headers.go`). A search lowers its own limit once it has enough bytes: 256 KiB at a shard, which sends no more at a time anyway, and 2 MiB for a page.

**Not chosen.** A smaller bound on all headers would refuse the lookups of long keys, which are in the URL.

**Cost.** Pages of large verdicts are shorter than their `limit`. Callers with no token can take all the places, and so keep out others' long headers, but no short ones. Each connection can still hold 32 KiB, beside its buffers.

**Tests.** `TestUnfinishedHeadersShareABoundOnTheirBytes`, `TestOnlyAFewRequestsAtATimeHaveLongHeaders` and `TestASearchAmongLargeVerdictsHasShortPagesAndMissesNone`. The memory of real nodes was not measured again.

# Nobody searched for dead rings

**Found** by a tester of the rings. None of 1,000 forked jobs was delivered while their parent ran, and a Go program left a killed neighbour's 3,000 events lying. An adoption over a slow link never ended.

**Cause.** A search followed only a line's or a stream's start or end, and only in the program's present directory. A node read an adopted file whole, up to 256 MiB, and told of no progress.

**Fix.** A node asks one pump of each neighbourhood every 2 s, and Go searches by a timer, also in `/dev/shm` itself and with no file of its own. A node delivers an adopted file while it comes, and sends its progress. Of an old pump's file it keeps only the blocks that are not free.

**A failed attempt.** The first version also sent a progress that had not moved, so an adopter could take it for a gain. The test looped until it ran out of memory.

**Test.** `TestAPumpIsAskedToSearchThoughNoLineChanges`, `TestARunningClientDeliversANeighbourThatEndsLater` and `TestAnAdoptionGoesOnFromItsProgress`.

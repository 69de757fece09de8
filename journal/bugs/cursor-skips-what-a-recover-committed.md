# A cursor skipped verdicts that only a recover had committed

**Found** by a tester of the handover after a recover. Two nodes of five were cut off and recovered, while a reader followed the other three. It got 410, went on with the cursor in that answer, and never got 10 to 16 of 6,260 verdicts, in three of six runs.

**Cause.** A home that had just been cut off logged the verdicts of timeouts, which it could not commit. The other side put other entries at those indexes, and the reader read past them.
The recover then committed the home's whole log, and noted its end as the place where the histories part.

**Fix.** They now part after the last entry that some disk at hand knew to be committed (`shard/history.go`).

**A worry that did not show.** The home has that place only in memory until it logs it, right behind its first entry. Restarts of both nodes at ten moments after the reset skipped nothing, and one of them is now a test.

**Cost.** A reader that had read a shard's very last commits can get 410 after a recover that kept them, and then gets them again. That was [fixed later](verdict-repeats-after-a-recover.md). Declared restores are as before.

**Under `160ee38`.** A later tester ran the cut and the recover on that release. Readers skipped 28 to 39 verdicts, also those that resumed only after the upgrade,
since the old home had logged its log's end as the place where the histories part. The changelog says to read once from the start. With the upgrade first, none skipped any.

**Test.** `TestACursorFromTheOtherSideSkipsNothingThatTheRecoverCommitted` found two verdicts skipped without the fix. Ten real runs then skipped none.

# A follower got verdicts up to 3 s late after two nodes had withheld one

**Found** by CI's second random stream. `TestTwoPublishBesideAThirdWhoseDiskHangs` failed in 6 of 21 streams.

**Cause.** The third's disk hung, and the view called it down 40 ms before its beats said that it was unfit. A home that commits a verdict while it hears a third may not show it, and drops its followers.
It told them nothing, so each got that shard's verdicts only at its next renewal. None was lost.

**Wrong guess.** We first suspected the events, but all were acknowledged within 100 ms.

**Fix.** The home sends each follower that it drops an empty page that shows a gap. The follower then asks at once, and again until it is answered. Earlier releases read such a page in the same way.

**Cost.** One small message for each follower and shard. While verdicts are withheld, the repeated reads begin up to 3 s sooner.

**Test.** The same one, now with 16 seeds. Five of them fail in the first stream without the fix.

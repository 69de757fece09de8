# A node that is new to a large key takes minutes

**Recorded by the project** (R37): a key of 640 MiB gets 503 for over 3 minutes at a round trip of 150 ms. **Nothing was changed.**

**Cause.** A search needs the values that it tries, and the contract has it run where the event arrived. At a round trip of 100 ms or more, a fetch has one question of 512 KiB in flight.

The contract asks for an answer within 5 s, which may be 503, and that other keys go on. Both hold, and the work finishes.
Some wait can't be avoided, since a link has a speed, and [the promises](../../docs/concepts/promises.md#what-is-not-promised) say so. Its length on a long, fast link is our choice.

**Failed attempt.** We let a fetch put more questions in flight while its answers came within 100 ms of its own quickest. In the simulator, 24 MB at 150 ms then took 4.2 s in place of 10.8.
But a fetch can't tell a long link from a narrow one by that. On three narrow links, small keys waited 290, 290 and 720 ms in place of 150, 150 and 290, and `TestAFetchOverASlowLinkLetsSmallKeysPass` failed.
So did `TestAFetchThatGetsNothingEnds`, which we did not look into. A host would need to measure the empty round trip to each home, which we did not try.

**Tests.** `TestAFetchOfPiecesOutlastsItsSenders` and `TestASearchEndsThoughEachTryGoesToAnotherNode` check what holds.

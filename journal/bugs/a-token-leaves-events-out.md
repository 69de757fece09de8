# A token left events out, or was refused for good

**Found by.** A tester of the archive.

**How it showed.** `rove token` left out a dropped `paid`, so ten repairs were `violated`. On a key with 40 sources it named one, and a rule that was tried later accused the repair. A key whose event was lost for good stayed "pending" for ever.

**Cause.** The frontier skipped what was not ready, and sources that added nothing under today's rules, and said nothing of either. The shard counted events that had timed out as still waiting.

**Fix.** A token follows every event of its key, or has `event.Lost`: if it leaves out a source, if one has been retired or has an event that is not ready, or if the key has given up on an event. The shard refuses only while some event still has a deadline.

**The other way.** Naming an event that is not ready would keep the repair from ever being judged.

**Cost.** On a key with over 32 sources, or with retired ones, a repair's verdict that rests on an absence waits until the doubt has settled. Under `settle: never` it is `unsure`. Two tests of the frontier now let that doubt settle before they compare.

**Test.** `TestAFrontierFollowsEveryEventOrSaysThatItMayNot` and `TestAFrontierThatLeavesOutWhatNoRuleReadsSaysSo` (internal/engine/monitor). The first, which is random, did not catch the second's case.

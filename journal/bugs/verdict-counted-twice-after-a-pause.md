# `rove_verdicts_total` counts a verdict twice after a pause

**Found** by a tester of rules. After pauses of 1.5 s, the sum was 36 to 83 over the 31,000 to 79,000 verdicts. The bug is open.

**Cause.** A home counts what it applies. Its successor also applies the entries that it has inherited, and can't know whether the paused one had applied them.

**What failed.** We let only the node that had proposed an entry count it, whenever it applies it, as a home or not. On three nodes that was exact at all 32 moments of a pause that we tried. On five, with a pause of 15 s, no node counted the verdicts, presumably since the home had lost its seat before it applied them. An alert on this counter would then miss a violation, which is worse, so it was undone.

**Test.** `TestAHomeThatWasPausedCountsNoVerdictTwice`, which is expected to fail.

# A backtest unsettled doubt that the cluster had settled

**Found by** a tester of the archive. Among 6,914 verdicts on random posts, five differed from the cluster's. Three were settled verdicts that came out `unsure`, and two were marks with another reason.

**Cause.** Each `unsure` verdict of the cluster kept all doubt on its key from settling for two pending timeouts before it, even if it was about a later event. One that only said that somebody was not heard in time ended the key's settling for good.

**Fix.** Such a verdict counts only from when its trigger arrived. One with no trigger does not reach back past a settled verdict. Being unheard delays a doubt, as it does in a cluster.

**Test.** `TestALaterUnsureVerdictUnsettlesNoEarlierOne` and `TestDoubtSettlesAgainOnceAllAreHeard` failed without the fix. The same posts now give no difference.

# A `never` rule stayed mute if its violation had expired before the finalize

**Found** by a tester of the operator's tools, on real nodes. A long key's violation expired in format 4. After the finalize it broke the rule again, and got no verdict and no mark.

**Cause.** A rule was renewed only at the moment when its verdict was shed, which format 4 can't record.

**Fix.** A spent rule must have its verdict. Each shedding reads all of a key's verdicts anyway, so it first lists the spent rules, and renews those whose verdicts it does not come across. That also covers a rule that gave a mark in place of a verdict, after a trial.

**Wrong guess.** At first a batch that could not be found ended the check. But that is how every chain ends once it has been shed.

**Cost.** Each shedding loads the state once more. The rule stays mute until the key's first shedding after the finalize, which takes about a quarter of `--retain` at most, and a match in that time is not reported. A drop filter's mark from format 4 is still forgotten when it expires.

**Test.** `TestARuleIsBrokenAgainThoughItsVerdictExpiredInFormat4`.

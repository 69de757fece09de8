# A backtest took its rules from a part that had stopped

**Found by** a tester of the archive. If the archiver of the last part stopped before a put in the same hour, `rove check` judged by the rules from before that put.

**Cause.** The last rules were those of the last file by name.

**Fix.** They are those of the hour that reaches furthest.

**Test.** `TestTheLastRulesAreThoseOfThePartThatWentFurthest` failed without the fix.

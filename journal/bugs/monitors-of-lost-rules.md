# Monitors of rules that a recover had lost were read by other rules

**Found** by a second tester of the operator's tools, from a lead that the fix for thawed nodes had left. `rove recover` went on from a view that lacked the last put, while the shards' disks had monitors that were born under it.
Their events got 503 until that number of a version came again. Then 150 of 150 got `satisfied`, "matched approved (a:2)", where a:2 had been `opened`. 56 of those keys had no mark.

**Cause.** A monitor names its rules by number, and its state names types by their place in that file. A recover used the numbers again.
Also, a node that does not vote saved a second put up to 2 s late, so a power cut and the loss of the voters were enough.

**Fix.** A recover that founds the control group anew skips 1,000 versions, which count as freed, and stores the rules in force again after them. A monitor of a freed version gets `state_lost` and starts over under the newest rules.
One whose entity those lack is marked under no rule. Every node saves each new version at once.

That left out a node that has missed more than 1,000 puts, and a put between two rival recovers. So a monitor's record now also has a 32-bit digest of the text that it was born under.
Its rules count as gone if their number has another digest, or is beyond all that any leader of the shard has had.

**Rejected.** Telling such monitors by the time of their last commit fails, since the recovering node's clock may be from before the lost put.

**Cost.** The version jumps by 1,001. A record takes five more bytes, and a birth under new rules waits until its home has them too. Monitors that were born under an earlier release have no digest, and rely on the jump.

**Tests.** `TestMonitorsOfRulesThatARecoverLostAreMarked` got no mark without the fix, and `TestRulesAreSavedAtOnce` had three nodes whose disks lacked their rules. `TestWipedFoundersDoNotFoundAgainAndRecoverGoesOn` counted versions, and now compares their texts.
`TestMonitorsOfRulesFarPastARecoverAreMarked` got no mark without the digest, and `TestAMonitorIsNotReadByOtherRulesWithItsNumber` a verdict by the wrong file. So did `TestAMonitorIsNotReadByTheRulesOfARivalRecover`.
The tester's script now has every event acknowledged, every such key marked, and no verdict by the wrong file.

**Rerun of the digest.** One of six real nodes missed 1,001 puts and then recovered the cluster, so that its rules got the very number under which 100 monitors had been born.
The build before the digest gave 100 `satisfied` by the wrong file. With it, all 100 keys got `state_lost`, and their triggers `missing_event`.

# Scripts that pass by their draws

**The problem.** One generator drew the simulator's jitter, syncs, faults and workload. One more frame redrew every later fault, so a fix failed tests that it never touched, and the product was once changed to get three tests' draws back.

**The choice.** The scenario, the clients, each link, and each machine's starts, turns and disk have generators of their own, named by the seed and the part. What reacts to the cluster, such as a retry, draws from the clients' one. A change to the protocol still shifts the delays on the links that it uses, so this narrows the problem and does not end it.

**A census.** The 774 scripts then ran under eight streams. Sixteen failed in at least one, and each stream had two to seven failures. So any change that touches all links would have failed CI.

| script | streams that failed | cause | what was done |
|---|---|---|---|
| `TestDamagedFramesCrashNothing` | 1 | [A follower took an entry that it could not read.](bugs/an-unreadable-entry-was-accepted.md) | Fixed. |
| `TestANodeThatLacksALogAndItsBreakProvesNothing` | 1 | The script needs two lagging views, and one was the leader's. | It picks its cluster. |
| The planted bug `a-plane-is-left-out` | 1 | `TestNoGatewayHoldsUpAVerdict` drew two of four gateways, and both were of the plane that was left out. | It tries all four. |
| `TestVerdictsThatTwoDeadGatewaysLostComeWithTheView`, `TestACrashLeavesRoomForTheHopsOfLargeKeys`, `TestVotersThatRestartAloneLoseOnlyTheTimeOfTheirPause` | 4, 1, 1 | Known bugs that did not show, or whose control was slow. The last required the wrong verdict. | `known.InSomeDraw` |
| `TestALostZoneSwampsNeitherTheLeaderNorTheShards` | 6 | 794 to 1,005 epochs where 768 are allowed, or a p99 of 1.2 s. | `known.InFewDraws` |
| `TestACutThatSpreadsOverAZoneDelaysNoVerdictByASecond` | 4 | Only 14 to 39 of 40 nodes were down in the end. No verdict was late. | the same |
| `TestASmallGroupOfSendersIsSparedAnothersPeak` | 5 | A p99 of 536 to 681 ms, where 500 are allowed. | the same |
| `TestACutAmongDistantNodesGetsNoEventRefused` | 3 | 16 to 83 of 120 events were refused. | the same |
| `TestPowerCutGivesARunningDeadlineNoMoreTime` | 1 | Up to 382 ms were lost, in 4 of 240 cases, all after over 2 s of quiet. | the same, and over 500 ms fails in any draw |
| `TestNodesThatDozeNoticeFailuresAndDeadlinesNoLater` | 1 | In 24 seeds, a kill took 220 to 240 ms among dozing nodes, and mostly 180 among others. The worst case is equal. | the same |
| `TestAQueueOnACutLinkDelaysNoTakeover`, `TestOverloadedClusterRunsAtItsCapacity`, `TestAShardAlmostASecondAwayIsNotMissing` | 1 each | 170 ms for 150, 30 ms for 20, and a missing shard. Not traced. | the same |
| `TestRecoverDuringACutKeepsTheVerdictsOfAllShards` | 1 | A `*` had another text after the recovery, which the contract allows across a reset. | Unchanged. |

`InSomeDraw` runs draws until the known symptom shows. `InFewDraws` also needs a draw in which the promise holds, which is all that the old test had shown. Any other symptom fails in either. No limit, load or timing changed. The causes of the rows marked so are the product's, and none was fixed.

A second reader found these marks weaker than the old scripts, since a draw could miss its limit by any amount. So each now also has a limit of about twice the old one that no draw may pass, except for the missing shard, which has no size, and the spreading cut, whose limit on waits holds in every draw already. A regression that makes a rare miss common, but not the rule, still goes unseen.

**What lost.** Choosing a seed that passes hides the bug until the next change. Pinning a seed that fails breaks at the next change too. A first guess at the number of draws was too low for three scripts, whose rates turned out to be about 2%, 3% and 90%, so each bound now leaves under one chance in 10,000.

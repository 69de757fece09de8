# `rove recover` during a cut gave up the other side's verdicts

**Recorded** by the project (R11). The command was run on two nodes of five while the other three were only cut off, and went on judging.
On real processes behind a real cut, 5,392 of 7,300 published verdicts were gone once it healed, and none of the 3,000 keys that only the three knew had a mark.

**Cause.** A member whose commits a reset had given up deleted its tables when it met the new leader. So did a node that had no seat in the recovered view.

**Fix.** Such a node sets its monitors and verdicts aside, which takes one record of the log: each shard has two places on a disk, and the replica goes on in the other.
In the background the node offers them to the shard's leader, and it deletes them once that has committed what it lacked. A monitor that the leader has in another version, or not at all, gets `state_lost`.
A verdict is logged again with its id, time and version of the rules, unless its instance has one, its rule is withdrawn or its monitor is past its retention. The same holds for machines that were really down and return late.

**A first version had three faults.** It looked only at resets. If both sides of a cut were recovered, a node dropped the tables of a shard that the winning side had kept whole, before its own report had that shard reset.
Tables from an epoch that the view gave up are now set aside too (`TestVerdictsOutliveARecoverOnBothSidesOfACut`). Four of 70 seeded runs had shown it, and 210 then held.
It also left out the entries that were not applied yet, and a leader that is deposed answers its commits in flight without applying them. With senders on both sides through the healing, four of eight real runs lost 4 to 7 of about 27,000 acknowledged keys.
The rest of the log is now applied first (`TestTheOtherSidesLastCommitIsHandedOver`), and six of six runs held. So the verdict of an event that was never acknowledged may be handed over too, and its key is marked like the others.
And the leader read all of a key's verdicts for each offer. With 5,000 triggers under 100 rules, nodes were declared down 121 times, and the handover had not ended after two minutes.
It now uses [what a home remembers](reborn-key-freezes-home.md) of them, and takes 4.5 s with nobody down (`TestALongKeyIsHandedOverWithoutReadingItsVerdictsForEachOffer`).

**A tester of the handover found three more.** A returning node that got SIGTERM exited with `handed everything over` before it had offered its tables, and 39,136 of 60,000 verdicts went with the three disks.
It now stays until they are taken, and exits with 1 if none is for 30 s (`TestALeavingNodeFirstHandsOverWhatARecoverGaveUp`, `TestALeavingNodeWhoseOffersAreNotTakenSaysSo`). The real run then lost none.
The log said two or three times that all was handed over, the first time while other shards had yet to be set aside. It now counts those too. The real runs log it once, and again only after a restart or another reset (`TestANodeLogsTheEndOfItsHandoverOnlyWhenNothingIsLeft`).
And a `*` verdict that only the other side had given came back as `state_lost` under the same id, for 200 of 200 keys, since the new mark was logged first. A key that the shard lacks now keeps its own (`TestAMarkThatOnlyTheOtherSideGaveStaysAsItIs`).
That still failed for a key with more than one offer of verdicts after its mark, which is 256 commits or 64 KiB. The node now looks for the mark first, and offers it ahead of the rest (`TestTheMarkOfALongKeyIsHandedOverAsItIs`).
That reads such a key's verdicts up to twice. The four tests failed without their fixes.

**Rejected on paper.** Keeping the member out of its shard until the handover is done needs no second place. But a shard that was recovered on one node needs that member in order to commit anything.
Copying the verdicts elsewhere before the tables go would stop the node for as long as its whole store takes to read. The states can't be merged, since a state does not have its events.

**What no system can do.** Nodes that hear no majority get the same messages whether it is dead or cut off, and the command is the operator's word that it is dead. So there are two clusters until the cut heals.
If both judge one instance, one of two published verdicts has to go. The recovered side's stays, and the key is marked. The promises say so.

**A second recover lost verdicts.** A node had room for one set of tables aside for each shard, so a second reset before the first handover had ended gave up the second set as before.
`TestVerdictsOutliveASecondRecoverBeforeTheFirstHandover` showed it in the simulator, by holding back all offers from one recover to the next. On five real nodes, three recovers in a row lost 1,558 verdicts of the later two. With the fix, three, four and eight recovers lost none.
A shard now has a ring of six places, which is all that the tables' numbers have room for, and offers the oldest first. When five sets are aside, a further one is copied into the newest (`TestMoreResetsThanPlacesLoseNoVerdictThatIsAside`).
That copy holds the node up, and is in memory until the next checkpoint, which is why it is not the only way. That stall is a known issue (`TestASixthResetBeforeAnyHandoverCopiesNothingInOneStep`). To refuse to start over until there is room was rejected on paper, since the shard may need that member to take any offer.
We tried wider numbers of tables, with 120 places. The checkpoint's marker lies just past the last number, so it had to move, and a node then refused a disk of `160ee38` as damaged. The copy also stayed, for the 120th reset. That was left out.
To merge two older sets in the background was rejected on paper: a replay takes the oldest set for handed over once its place is reused, so each step would need a record, and quick resets would still outrun it.

**Cost.** Format 3 has two more records, two more messages and five more ranges of tables. A returning node keeps its old tables beside the new ones until it has offered them, at up to 25,000 monitors and verdicts a second.
A reader that had those verdicts from the other side gets 410 as before, and then gets them again.

**Tests.** `internal/verify/sim/recover_cut_test.go`. Five of its tests fail without the tables aside, among them `TestRecoverDuringACutKeepsTheOtherSidesVerdicts`, which was the known bug.
`TestNodesThatReturnLongAfterARecoverBringNoExpiredVerdictBack` fails without the look at the retention. `TestKeyThatARecoverLostIsMarkedBeforeItsSecondVerdict` now holds the offers back, so that it still tests the mark at a birth.
In 210 seeded runs on 3 to 12 nodes, with cuts that healed in the middle of the recover and with power cuts during the handover, 208 kept every verdict. In two the only voter lost power before it had appointed others, and the cluster asked for another `rove recover`.

**Rerun.** On five and on nine real nodes, and on five with the three killed during the handover: 0 of 7,300 verdicts gone or changed, none twice, and all 3,000 keys marked, within 4 s of the cut's end. With 200,000 more keys the handover took 20 s.
A backup of eight real nodes was also taken in the middle of a handover, twice while two returning nodes had no seat, and restored. In three runs the handover began again, and none of 60,000 verdicts was gone, changed or there twice.

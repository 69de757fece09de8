# A review of `shard` and `replica`

`shard` had grown to 9,800 lines. Watermarks, the ferry, lanes, the index, moves as files, filters in the log and cuts had each been added by themselves. A model that had written none of it read both packages whole,
for wrong answers where two mechanisms meet, and for what the new ones had made needless. It found four wrong answers, and far less to delete than was hoped.

## Wrong answers

Three have one cause. A home sometimes does a host's work, and a rule that was added to hosts or to their commits was not added there. Each was shown in the simulator before it was fixed.

| where | what happened | fix | test |
|---|---|---|---|
| crowds and first arrivals | A fold at the home went by the retry's stamp. Of 10 answers that had been refused in time, 10 were `overdue`. | The home looks each delegated event up in its own table of arrivals. | `TestADelegatedRetryCountsFromItsFirstArrival` |
| crowds and `--existing-keys` | Only a host with no delegations adopts new rules. A key with 20 writers still had the old ones 0.2 s after the put, and a violation got no verdict. | Such a monitor gets a lease with no delegations, and the waiting hosts are then invited again. The longest wait is 118 ms, at a round trip of 20. | `TestACrowdedKeyTakesAPutForExistingKeys` |
| a home's own births and an old view | A lookup of a dropped or an expired key at a new leader made a monitor under replaced rules. | It waits for the view. | `TestLeaderWithAnOldViewGivesNoBirthOfItsOwn` |
| expiry in portions and the timeline | The expiry belonged to the seat, and so outlived its home. The next home there finished it before it had read its timeline. A summary then counted 37,800 verdicts where 1,100 were left. | It belongs to the home, and the next sweep begins it again. | `TestAnExpiryThatAnElectionInterruptsLeavesSummariesExact` |

The first took four tries to show. Writers that wait for their acknowledgements move in step, and the one that has another event queued asks first and gets a lease. So the answers must come from hosts that are otherwise quiet.

For the second, hosts could have stopped delegating until the monitor has the new rules. But one in which events wait can't take them, and its crowd would be left with leases for as long. So a try that fails is repeated after 10 ms, and then ever more rarely, up to 2 s.

Two more were closed by reading. Shedding could delete a row of digests that an uncommitted entry had just written again. And the headers that a repair lists could be used after an election had brought another leader's entries.
Their tests came later, and each fails with its fix removed. In `TestSheddingSparesARowThatTheLogHasWrittenAgain` the fresh row is then deleted. In `TestAnElectionOutdatesTheHeadersThatARepairHasListed` the mark builds on the old header, and a lookup shows one of the key's three verdicts.

## A crash

One of 8,000 random runs ended in a nil pointer. A group that campaigns steps down, applies what is committed, and only then says that its state has changed. So its home published with no leader behind it.
One reader of the leader had been guarded before, and this was a second. The home now ends before any such entry is applied, the guard is gone, and a check says that only a leader publishes.
That seed passes with the fix. Three scripts failed to open the gap (slow reads while a third node returns, an answer and a prepare in one frame, and a frame that breaks off), so only the check guards it.

## What went

| what | why it was needless |
|---|---|
| the queue of censuses, and a second barrier | The index has the counts, so the answer follows the survey's own barrier. |
| reading the catalog on the spot, with its pause and its costs | No short simulator test reached it. The timeline's chore reads the catalog first, and a question waits for that. |
| deadlines that fire from prompts | The index has every deadline. |
| one of two scans, one of two ways to give marks, a second `restate`, a second decoding of commits | They were duplicates. |
| the kinds of waiter, and three of their fields | All but commits are a function, as errands already were. |
| `Replica.Selected` and its budget | The index took its caller's place. |

That is about 150 lines. The fixes and the checks added about 60.

## What stayed

The short simulator tests run 95.1% of the statements. Most of the rest opens the data of a release, enforces a limit or refuses a malformed message. No field of a message was unused.
So 19 mechanisms were switched off together, and ten of them singly against the tests that failed.

| mechanism | without it |
|---|---|
| the grace before expiry | Watermarks do not replace it. A monitor expires in an outage that holds its event up. |
| marking ended monitors in the sweep | It looked like a leftover from when deadlines were timers. But a live monitor's mark waits behind 7,424 others. |
| orphans, and inherited commits | Each alone is needed. Takeovers that outpace the disks starve a shared key. |
| a donor's inventory, and a review by the index | A witness reads 48,388 or 8,163 entries for one live monitor. |
| a repair's survey, `interrupted`, and arrears | None fails a test alone. With all switched off, 512 of 2,000 lost states are marked in time. The simulator's reads take no time, so it can't show what the survey saves. It is the best candidate for a measurement on real disks. |
| turns of floods, and appeals with no control group | Their own tests failed with all switched off. |
| a deadline that gives way to a lease | No test fails. See below. |
| doubling a huge key's chunks and bounding those under way, walks by name, paced counts, an early sweep after a grace, the liveliest host after a lapse | No short test fails. Each bounds a wait or a load that those tests do not measure, and none was measured here. |

Giving way is a real trade. Six hosts wrote events of 65 KiB to one key, which needs leases, while 20 of its deadlines a second ran out:

| round trip | acknowledgements for each host in 10 s, with and without | longest wait, ms | latest `overdue` after its deadline, s |
|---|---|---|---|
| 2 ms | 756, 738 | 19, 19 | 2.1, 0.2 |
| 20 ms | 81, 67 | 162, 165 | 2.1, 0.4 |
| 80 ms | 19, 14 | 642, 963 | 2.4, 1.6 |

It stayed, since senders wait for acknowledgements.

Several bounds that their comments give for a node hold for each lane: parked messages, remembered verdicts, questions to a donor, and the budgets of a tick. They were left so.

`TestNoWriterOfACrowdedKeyStarves` holds for its own seed only, in the case of 400 writers and 10% loss. With five of six other seeds it fails, alike before and after this review. The longest wait is up to 5.2 s against a bound of 3.2, and the least share 0.17 against 0.2. On later code, two of ten seeds failed by their waits, of 3.6 and 4.7 s.
A trace of those writers' frames showed a loss in try after try, with the tries 0.75 s apart and not 0.4. That is the `ReminderGap` of a host that the shard has not served lately.
It is what lets [a late shard recover](crowds-of-waiting-hosts.md), so it stayed until [a later fix](bugs/a-new-writer-repeats-too-seldom.md).

## Invariants

[The protocol's page](../docs/internals/protocol.md#invariants) lists them. The birth under old rules and the expiry above would each have stopped the node. Four planted bugs must stop one at a named check.

A check may depend only on what this home has decided. Three were left out for that:

- The index's counts are never negative, and batches are counted in order. Both depend on stored data, which an earlier release may have left wrong. The node would then stop at every start.
- A queue that waits for a fold at the home has no lease. It can have one, if a host takes its delegation back in the same iteration. The version check makes that harmless.

A commit with version 0 passed for a repeat of a monitor that did not exist, and could have reached a check. It is now malformed.

## Scripts

`shard/testdata` has 13. They run in the simulator, since a takeover and a state recovery need the real control group, but the hosts do only what the script says.
The output names nodes by their roles and numbers the versions, and must be the same for three seeds. The package's own tests now cover 57% of it.

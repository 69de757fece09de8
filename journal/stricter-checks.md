# Narrower excuses, and checks that were missing

A review of the tests listed checks that had been loosened, or that never ran.

## Cuts in the simulator

Any `limit` passed on a marked key in a run with cuts, and so did a missing violation of a `never` rule. Seven violations never came, in seeds 5, 54, 96, 159, 264 and 271.

The checker doesn't know in which order a monitor folded its events, so it can't tell where a cut fell. It can tell which events went on from recent ones in every order that their links and times allow.
The oracle judges those alone, and whatever they decide has no excuse. The six seeds and 100 seeds with cuts pass, though the draws have shifted since the review. The excuses for keys that shed verdicts are as they were.

## Repeated verdicts

One restored disk excused every repeat of its run. Now the follower must have been told of a loss between the two, the disk must be that of a member of the key's shard, and the verdict must be older than the backup. The 45 default seeds pass.

## Forms of rule and timeouts in the audit

The forms are in a scenario, `rule-forms`, since the parcels have no events for them. An audit of a running cluster still has only the parcels' rules.

The time at which a timeout is first seen includes the reader's delays, so it is only a figure. The promise is judged by the last complete read that lacked the verdict, with the longest wait for an acknowledgement added for a loaded machine.
Only that scenario sets a bound. In one run, its latest timeout was seen 3.98 s after its deadline.

## A second stream in CI

The short tests take 16 minutes of processor time. Nine scripts failed under stream 1. One was a fault of `fillDisks`, whose second call left the first one running, so that disks were full and empty by turns.
The other eight were listed as excused until their causes had been found. Each might pass, or fail with its own words. It did not have to fail, since any change to the protocol shifts the draws.
A later run added `TestRandomFaultsPassNoLateAnswer`, whose seed 17 has a timeout that is 10.09 s late, and `TestARefusedCauseIsNotMissingIfItsOverloadedNodeDies`, which gets a needless `missing_event`. The first left the list when it again [allowed 12 s after a return](bugs/holds-without-a-bound.md).

## A large key that loses both holders

A tester's script took the second disk 1.5 s after the first, and the copy now ends before that. `TestALargeKeyIsWholeOrMarkedWhereverItsCopyEnds` counts chunks in the simulator, so no speed of copying can skip its case.
It is not yet as strict. In each copy that we saw cut short, the state was lost with the pieces, so the test passes with `markIfIncomplete` switched off. A pending timeout of 2 s, and a second for the partial copy to reach the disk, did not change that.
The case of a state that outlives a piece is left to `TestAMonitorThatLostAPieceIsMarkedUnasked`, which deletes the piece by hand.

### The causes

They were sought later, for the nine tests that the list then had. Two were bugs that are now fixed: [a hold that came a round late](bugs/an-overloaded-node-died-with-its-holds.md), and [a follower that was dropped without a word](bugs/a-dismissed-follower-waits-for-its-renewal.md).

Four scripts were wrong. Their limits and expected verdicts are unchanged.

- `TestOneFastClockDoesNotSetTheClustersTime` moved its fast clock in leaps of 1 ms, and the node gave the time up evenly. The others followed each peak, and it followed them in each trough. In steps of 0.01 ms, cluster time gains about 30 ms in a minute at most, where it gained 270. That is the 0.05% that the leader leaves alone.
- `TestAKeyWithManyRowsWaitsForNoCopyOfThem` wanted each first try acknowledged, though the simulator lets one background fold in 100 take up to 5 s. It also counted one or two bytes that had been copied before the restart.
- `TestARecoveredStateGivesNoExpiredVerdictAgain` needed a third machine that happened to have the state, as one had in 2 of 12 streams. It now commits once while the backup is away, so the witness's log has it.
- `TestAllNodesCatchUpAtTheStartOfABacklogAndOnlyThen` had a sender that kept to its quota, so the backlog came and went every second or two, and the test sampled that flicker. Under a steady backlog, catching up lasts for 30.0 s.

Three stay on the list.

- `TestLargeEventsJamNoSlowLinks` has [repeats and appeals that lengthen a burst](bugs/repeats-jam-slow-links.md).
- `TestAStarvedClusterMarksLostStatesInTime` has all marks after 26 to 33 s in nine streams, where 27 are promised. Each round trip takes a second there. The first mark comes after 23 to 30 s, and the rest need 3 or 4 s more. We did not trace the steps before the first, and tried no fix.
- `TestPlannedChangesOfNodesHardlyDelayDeadlines` has a deadline over 1.5 s late in 4 of 40 streams, and 1.63 s at worst. Among 30 nodes a round of watermarks begins only every 0.5 s, and is lost if a node joins or leaves as it begins. Stream 1 loses two in a row.
  The other three have a second cause. A word that is 1.6 s old takes the next watermark back. It probably comes from a new node that has waited for its row in vain.
  Ignoring a belated word from a node that has been heard since mended those three, and the median fell from 1.2 s to 0.94 s. But it shifted the draws so that the test of large events failed in the first stream, and it was not kept.

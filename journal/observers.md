# Observers, in place of a guess at the way round

It replaces [the cut link](bugs/cut-link-downs-a-distant-node.md) and [the new leader's distances](bugs/new-leader-knows-no-distances.md).

## Problem

Among three holders, calling one down lowers the quorum to two. The leader pinged a silent node through one other voter at a time, and waited for as long as it guessed that way to be.
It can't time the second link. With the followers 200 ms apart and one cut from the leader, all 135 to 200 verdicts that were then published went with two disks.
With two nodes without shards beside the leader, it tried those first, and round trips of 2 ms were enough.

## Options

The first four were weighed on paper.

| option | finding |
|---|---|
| Never lower the quorum, and take two of three | Simple, but three nodes would no longer outlive two. The promise stays. |
| Withhold verdicts at the home while it or its peer hears the third | A node that can only send would withhold them for good, and each shard would need its peer's word. |
| Ping through every third all the time, and go by the gaps | It needs no new message. But a new leader has no answers under way, and must guess for the first. |
| Ask the third only once the node is silent | The third must then guess how long to wait. |
| Observers that watch all the time | Chosen. A gap between answers does not depend on the link's length, and a watch outlasts leaders. |

Beats in one direction would halve the frames. But a node that sends and hears nothing must go down, and to learn that from a flag in its beats takes two silences.

The ring of large clusters was already a watch by one neighbour, so it became the same mechanism. The leader's guess, the suspicion of a neighbour and the case of an ousted leader are gone.

## Numbers

From the simulator: the mean time until the view shows a node down, over 20 seeds, or 6 with 40 nodes.

| nodes | killed, before | after | paused, before | after | leader killed, before | after | idle control frames a second for a node, before | after |
|---|---|---|---|---|---|---|---|---|
| 3 | 169 ms | 153 | 469 | 476 | 622 | 320 | 26 | 66 |
| 5 | 156 | 153 | 469 | 480 | 642 | 428 | 32 | 72 |
| 9 | 175 | 155 | 476 | 467 | 617 | 466 | 26 | 66 |
| 40 | 152 | 183 | 465 | 490 | 662 | 423 | 19 | 22 |

A paused leader takes 650 to 680 ms either way. A killed one is noticed sooner because a beat meets its closed port. On real machines a reset did that already.
The node in the last row is a voter, which the leader pings more often than its observer does.

At round trips of 200 ms, the longest wait of a key after a follower's death fell from 1.40 to 1.56 s to 1.24 to 1.36 s, over 8 seeds. That was a known issue.
On real nodes, the two cuts above now call nobody down, and lose 0 of 402 and 0 of 619 verdicts.

## What went wrong

- Random partial cuts among nine nodes stalled some keys in 3 of 16 seeds, against 1 before. A node three links from the leader stayed up, and routing had no way to it.
  We first blamed the observer's word, and let it lapse after 2 s unless two holders would be left alone. That is needed, but it changed nothing here: the pings through an observer were themselves taking detours. They now go direct, and 0 of 16 stall.
- A cut between two followers held events for 1.3 s in 5 of 32 seeds, and for 0.45 s in the others. That was so before, and the new frames only moved the test onto such a seed. A host now repeats its requests when a detour begins, and all 32 take 0.45 s or less.
- A flood took 1.26 to 1.38 times the cluster's capacity in 3 of 14 seeds, where 1.25 is allowed. Before, the worst three took 1.19 to 1.24, so the new frames again only moved the test. Backups took the lead from leaders that were working through their queues.
  Sparing a leader whose entries still arrive cut one seed's takeovers from 103 to 12, and left its time at 1.37. The harm came from a backup whose own queue was over a second long, and which so heard nothing after an appeal. It now waits as much longer as answers take, and those seeds take 1.14 to 1.22.
- The old test of the known issue made the link slow at the very moment of the cut. Nobody then hears the node for half a second, which is a pause. It now makes the link slow a second earlier, as the script on real nodes does.

## Check

The ledger takes from the faults alone, and not from any node's belief, which links and machines were well. It fails a verdict that two machines publish if either could hear a third for the 200 ms before, plus the round trip of a distant link.

That bound was 3 s at first. A node that returned was heard for 250 ms before it was up, and one that was down was pinged once a second, so two disks published for 0.2 to 1.4 s after a cut healed.
Both delays now lapse while only two holders work. The tighter check then failed 3 of about 900 seeds. In the two that we read, one was the ledger's fault: a slow sync had outlasted the disk's sickness.
In the other a second holder went down in the 250 ms after a third had woken. So the need is now judged on the draft of the view, and not when the answer comes.

## Limits

An observer whose watch has just begun gives the node 320 ms and the longest known round trip for its first answer.

# A restore or recovery founds a new identity

It supersedes [the-later-restore-goes-on](the-later-restore-goes-on.md), and the choice of a side in [forked-histories](forked-histories.md).

## The problem

A recovery and a restore kept the cluster's id. Whenever two sides met, the nodes had to guess which was meant to go on: the later restore, the higher index, the longer time, or the one that did not look like a trial copy.
Each guess had a case that it got wrong. The worst was a `rove recover` that failed on a lone node. When that node came back, the healthy cluster followed it, lost its rules and was left with one voter.

The same habit showed after the loss. The cluster guessed for how long lost keys would have lived, that its own rules were the newest, and that a repeated trigger was a new one. Real nodes turned 50 of 50 violations into passes, and 50 of 50 `overdue` too.

## The invariants

- No message of another identity changes a view or a disk with shards, or ends a working node. Two clusters with the same seeds that both take events are the exception: they mark their keys.
- Nothing passes on a guess about what was lost.

`TestRandomDisasters` checks the first at every frame and tick. It cuts the power at random steps of a founding, brings any disk back at any time, and requires that every published verdict is listed or salvaged.
On the code before, its recovery behind a cut cost the healthy side its leader or its rules in 14 of 200 seeds, of which about 35 play that plot. Now none of 200 fails.

## Options

| option | finding |
|---|---|
| Add a condition for each case | That is what we had. Restores took five files, and eight known bugs were left. |
| A new id, and otherwise the same recovery | Ended the failed recovery in 40 of 40 seeds. But the other survivors could no longer follow, and a lone voter could not restart. |
| Every recovery is offline: stop, mark and name all disks | On paper: the simplest. It breaks `rove recover --yes`, and a fleet would have to restart a thousand nodes in an outage. |
| A node joins any successor that lists it | On paper: a node that has meanwhile gone on with the old cluster would desert it. |
| **A pledge** | Chosen. One exchange serves both the marked disks and the online recovery. |

The founder draws the id first, and asks for pledges to it. A node saves its pledge before it answers, and drops it on hearing a leader. The founder saves the first state before it sends anything.
So a crash at any step leaves either nothing, or a founding that its founders can still join. Two nodes with shards are the least, since one commits nothing anyway, and two voters can restart.

A marked disk bears its id with the lowest bit cleared. That alone keeps it from all unmarked nodes, while marked ones fetch the newest view from each other as any nodes do.

## What went wrong on the way

- **A pledge was enough to join.** Three paused nodes read the founder's question when they woke, pledged, and split their own cluster. A node now joins only if the first state counts it.
- **The higher of two rival founders took all pledges.** In 1 of 20 timings the lower had just founded, and was left alone with its disk in an identity of its own. A node now keeps to the first founder while that asks.
- **Twins compared only their lists of seeds.** A cluster that had outgrown its backup had other lists, so both sides served unmarked. It is now enough that one runs at a seed of the other, which then tells it.
- **Our first rule ended any starting node whose seeds were mostly foreign.** On paper, two returning seeds with no leader would have kept the recovered cluster from ever restarting. Only a later identity that takes events ends one.

## After the loss

| guess | now | cost |
|---|---|---|
| The rules in the backup are the newest. | Events get 503 until each set is put or confirmed. | One more step. A put of one set does not vouch for the others, since another team may own those. |
| Lost keys live no longer than the known retentions. | The marking lasts until an operator ends it. | None in practice: it lasted 60 days by default. |
| A trigger that looks new has its whole `within`. | No timed rule is satisfied while the shard marks. | Those instances are `state_lost`, on keys that are marked anyway. |
| Skipping 1,001 to 2,000 versions makes each unique. | An ETag has the identity. | A bare `--if-version` fails after a restore, and the error names the right one. |

We first meant to doubt only instances that open after the reset. But a restore takes cluster time back too, so one that is open in the backup can have been `overdue` and then be answered in time (`TestAnInstanceThatIsOpenInABackupDoesNotTurnFromOverdueToSatisfied`).
The rule therefore needs no stored flag: it holds for every marked monitor while its shard marks.

## Old disks beside a finalized node

Most voters that were put back from before `rove upgrade finalize`, with the old binary and no mark, formed a second cluster. To end them from the finalized side is a guess again, and once ended a real restore.
But a member that refuses them for its later format proves that their view is old. So they now do not vote while it runs, and say why. Nobody is ended, and the operator chooses by stopping one side. The release before lacks this, so it helps from the next upgrade on.

## What stays

The handover of older copies stays whole. We had hoped to keep only the half that a shard needs before it serves. But within one identity it is what brings published verdicts back from the third disk after two old ones, and from a machine that returns after a shard alone was given up.
Refusing those machines would also give up their copies of every other shard. It has no known wrong answer, so deleting it would have bought 500 lines with lost verdicts.

Users lose the automatic choice of a side, restores of only some disks by their marks, and the handover from machines that missed a recovery of the voters.

## Why `protocol` is no shorter for it

We had expected new identities, ages and exact cursors to take 3,000 lines out of `protocol`. It had 43,100 before them, and 42,828 after. A later search for what should have gone found 35 lines: a starting node's wait for a view before it takes a newer time, which had served the choice of a side.

| what was to go | lines left | why it stays |
|---|---|---|
| Restores, unfinished recoveries, letters, spares, reigns and origins | 0 | They are gone. |
| The handover from machines that return | about 700 | A survivor's own older copies need most of it. The rest is what brings published verdicts back. |
| Gaps, forks and histories | 310 | They notice an undeclared restore. |
| The evidence of cursors | 96 | One rule was kept, and old cursors must parse. |
| Pairs and learners | about 160, and branches | The third copy was kept. |

Foundings, identities and backups took about 650 new lines in `control` alone, and the roll call about 700. The guess had allowed 400 for all that came.
Nothing else is dead: the simulator's short tests run 95% of the package's statements, and no function is unreachable but two that only checkers call. A smaller `protocol` needs fewer promises.

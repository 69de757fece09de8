# The longer of two forked histories goes on

Branches still tell a fork. The choice of a side is superseded by [a-new-identity](a-new-identity.md).

It adds to [the-later-restore-goes-on](the-later-restore-goes-on.md), which ordered only restores that were declared.

## The problem

A cluster outgrows its backup, and the backup's machines start undeclared and elect a leader. Both sides are then in one line, so they trusted each other's indexes, terms and times.
`TestAnUndeclaredBackupThatElectsFirstJoinsTheOthers` showed two clusters, or the loss of the newer shards. The one guard, `refuseGivenUp`, looked only at whole views with a higher index, and made the side with the lower one the winner.

## The invariant

Nodes exchange an index, a time or a change only if one's view has come from the other's, or has a gap for it. Two histories that hear each other don't both go on.

Any fork begins with a leader that has not been admitted yet, so such a leader begins a branch, named by its incarnation. A branch and an index name one view. A fork becomes a declared restore, and lines do the rest.
The simulator checks both halves at every tick and frame (`sim/forks.go`). Two planted bugs leave the fork undeclared, and let the shorter side win. `refuseGivenUp` and `ForksFrom` are deleted.

| option | finding |
|---|---|
| Tell forks by the shards' histories | On paper: one begins some changes after the election, and the sides mix until then. |
| The higher index goes on | On paper: a restart with many shards makes more changes than a calm month. |
| The machines that were not put back go on | On paper: forgotten machines could then replace a cluster that has served for months. |
| The later cluster time goes on | Lost the newer shard in 2 of 16 seeds where all start together, since starting nodes take each other's time. |
| **The later time, or the higher index if they are within 3.5 s** | Chosen. If the sides disagree, both declare, and the later restore goes on. |

The losers set their tables aside and drop their logs, since the epochs of two branches can be equal. The winner's index jumps past theirs, so those tables are from before its reset, and are handed over.
A shorter side that wins only because the other has no leader takes nothing in: those nodes stop and keep their disks. So does any node whose own time is later than the winner's, which may have met only a node that had long been away.

**A second way to two clusters.** If the newer side had been through a restore that the backup lacked, the backup's nodes took it for a copy, since they knew none of its addresses. They now also heed a cluster that has them as seeds.
And the newer voters never elected, since they waited for the leader that the backup's nodes heard. A leader of an earlier line is no longer awaited.

**Done later.** Frames of the shards [name their branch](bugs/shards-took-frames-of-another-history.md).

## Three races that other random streams showed

Two scripts failed under 10 of the first 127 streams. Each cause now has a script that forces it.

| what happened | cause | now |
|---|---|---|
| The backup won, and a key had one of its two events. | One frame of the newer side gave a starting node its time, but not its view. The backup then counted on from there. | A starting node takes a later time from a newer view only once it has that view. |
| Two histories went on. | Only the shorter side had got the other's view. It then fell silent, so the longer one never asked again. | A node that knows of a fork goes on answering. |
| A trial copy stopped a live node. | A copy's first view lists the nodes that it has not admitted at their old addresses, as if they had taken their own places. | Such entries are marked, and prove nothing. A node that works in the live cluster must also speak for itself, which covers copies that nobody declared. |

For the first we also weighed measuring each side from the start of its branch. On paper, a cluster that has been calm for a month and has then restarted would count only the time since.

## A planned restart beside a silent voter

A voter could tell the others where its log ends before it stops, and they could vouch for its disk. On paper that loses a commit with one old disk: the next process commits with one of them, its disk goes back, and the other still vouches.
We then built witnesses that vouch once into the model of the voters (`TestOneWitnessMayFallSilentAndTwoLoseACommit`). Node 2 of three restarts.

| witnesses | what the search found |
|---|---|
| node 1, or node 3 | No commit is lost in 1,920 and 2,878 states. The next process can't vote without the witness's answer, which uses its word up. But nothing is committed if the witness is the silent one. |
| both | Node 2 starts on the word of node 1, and commits with it. It then goes back to the disk of its stop, starts on the word of node 3, and commits another entry after the same state. |

So one witness is safe, and helps only if the other voter is the one that fails. [No design helps in both cases](limits-of-any-such-system.md#voters). The product has no witness, and `TestAPlannedRestartWaitsForAVoterThatFallsSilent` shows the wait.

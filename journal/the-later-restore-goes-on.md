# The later restore goes on

Superseded by [a-new-identity](a-new-identity.md).

It supersedes [backup-lacks-most-voters](bugs/backup-lacks-most-voters.md), which said that no fix in the nodes was possible.

## The problem

A cluster grows after its backup, and the votes move to the new machines. The operator restores the backup, and leaves the others' disks as they are. Both groups can then elect a leader, and a race chose between three ends.

| who elected first | result | seed of `TestRandomDisasters` at `bb9736ec` |
|---|---|---|
| the restored nodes | The others stopped, as the manual says. | most |
| the others | The restored nodes joined them, and the newer rules stayed. | 12002037, 12037019 |
| both within a moment | Two clusters ran for good. Each judged the events that it got, and only one marked its keys. | 12011000 |

The third had two causes. A node gave its view up only while it heard no leader. And a node with a leader seeks none, so it never asked the restored nodes anything.

## Options

| option | finding |
|---|---|
| Both mark their keys and go on, as two clusters with the same seeds do | On paper: no verdict is wrong, but there are still two. |
| The restored nodes yield | On paper: they have acknowledged events meanwhile, and the operator asked for the opposite. |
| The restored nodes wait, and a flag says what was meant | On paper: it adds a state and a flag, and a cut still needs a rule for two leaders. |
| The side with most of the seeds goes on | On paper: seeds can change after a backup, and the side that then wins marks nothing. |
| Generations that never exchange state | On paper: lines are nearly that already. It says nothing of which generation has to stop. |
| **A declared restore beats every line from before it** | Chosen. The others stop with an error, and their data stays. |

A marked node now follows a running cluster only on the word of a machine of its backup, which shows that only some disks were put back. A restored node answers the pings of an earlier line, and that line's nodes then give it up, with or without a leader.

In seed 12011000 each side had a restore that the other lacked, since one backup was restored twice. Cluster time can't order those, so a declaration has the wall clock's time, and at least one more than the last in its view.
A wrong clock can only make the other side the one that stays. Both compare the same two numbers, so one does stop.

**A wrong turn.** At first the restored nodes never voted if all started together. They took the others' word that they heard a leader as a reason to wait for it. Machines that the backup lacks now have no say in its comparison of disks.

**Cost.** To put back every remaining machine of a backup, with the mark, now always means a whole restore, and stops machines that joined later. To keep their shards, the operator declares the restore once the nodes run.
One marked disk alone stops nobody, and says why it waits.

**Tests.** `TestARestoreWhoseBackupLacksMostVoters` has five orders of starting, each with and without an earlier restore. A planted bug lets a line with a leader stay, and fails it. `TestOneDiskOfAnOutgrownBackupStopsNoCluster` guards the other side.

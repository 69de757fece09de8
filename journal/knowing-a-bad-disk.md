# Knowing that a disk is old or empty

## Problem

An election goes on unless silent members and bad disks can make up a quorum. It took a disk for bad only if that had nothing of the shard, and the manual admitted two losses.
We wrote a script for each, and in both a lookup said `live` with an acknowledged event missing.

- **Three disks lost in turn.** A commit was on the home and both spares. One spare came back empty, and the home greeted it but had sent no entry when the other two disks went.
  The greeting made the first disk count as sound.
- **Two old disks and an absent member.** The shard went on after 10 s, though the other disks could have shown that those two were old.

A random plot with three bad disks in 500 seeds did not find the first, since it needs both other keepers to be behind. The plot now holds the other two members back.
It passed 1,500 seeds, and fails within 45 if no disk is counted as bad.

## Options

| option | finding |
|---|---|
| Count a greeted disk as empty until it has an entry | On paper: in a shard that never had an entry, three disks replaced over months and a power cut would need an operator. It does nothing for old disks. |
| Number each node's starts | On paper: an old disk that starts twice before it is admitted catches up with the count. |
| Compare the incarnation in the disk's saved view with the cluster's | On paper: a process that is admitted and loses power before it saves looks like a restore, and after a power cut that would hit all nodes together. |
| Compare the disk's saved clock with when the node was last up | On paper: nodes that run on without a leader would make a sound disk look old, and a false alarm needs an operator. |
| **A list of incarnations, synced before admission** | Chosen. It costs one sync at each start. Without waiting for that sync, `TestPowerCutsInARowNeedNoOperator` fails. |
| **A keeper whose log ends before the trimmed point** | Chosen as well. It shows a snapshot of a running node, which the list can't. |

The list replaced the record of a disk's first epoch, and [two rules for newcomers](bugs-in-the-quorum-protocol.md#wrong-answers-and-shards-that-stayed-down). A new spare's disk is simply the one that it has always had.

The first design kept the mark until the shard had started again. Three machines that boot without their volumes, and then with them, would have needed an operator, which they had not before.
So the view remembers the incarnation whose disk went missing, and takes the mark back when that disk returns.

One script found something else. When all three keepers are behind a spare's log, nobody campaigns. The shard answered 503 but was not shown as lost, and a declared restore did not move it. The planner now sees to both.

## What it costs

Two old disks and a third member that stays away now wait for that member or an operator. Five real processes with 64 shards showed all shards as lost after 7.1 s. When the member came back at 20 s,
the monitors whose holders were the two old disks were given up 12.5 s later, with `--pending-timeout 12s`. Three old disks wait likewise. Each is three failures in one shard.

## What is left

- Disks that go back together with every view that knows better. That is a whole restore.
- Several snapshots of running nodes, if none has restarted since and no other member has heard that the log was trimmed past them.
- Voters still count only empty disks as bad. A change is sent to every node, so old voters lose it only if all nodes that had it are old or away.
  Waiting for an operator there would also stop a cluster of three in which two disks go back while the third machine runs on.

## The time to a mark after a power cut

With one holder's disk old and the other holder away, the witness first waited 10 s for the absent member, and only then began the pending timeout. Before `8338a29` it waited again in each epoch, and the marks took 59 s.
The wait now counts toward the timeout. These are five real processes with `--pending-timeout 12s`, where the promise is 27 s from their start.

| | until the states were given up |
|---|---|
| waiting once, three runs | 26.7, 26.8 and 27.2 s |
| counting the wait, four runs | 16.6 to 17.1 s |

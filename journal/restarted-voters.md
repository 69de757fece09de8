# How a restarted voter gets its vote back

## Problem

Raft assumes that a disk never goes back. rove lets any one machine return with an old or empty
disk, and a power cut of all machines must heal by itself. A voter that forgot an entry, together with
one that never had it, is a majority of three. They would give one epoch number to two sets of members.

## Options (the first two weighed on paper)

1. **A fresh Raft id for each process**, swapped in by a change of voters. Simple while a majority stays
   up. After a power cut no old id exists, so the group must be founded again, and doing that safely
   against a voter that was only cut off needs ballots, promises and accepts: a second consensus protocol.
2. **A new group for each change of voters**, ended by a stop entry. Planned changes and recovery become
   alike, but recovery still needs that second protocol, and must follow stop entries in uncommitted tails.
3. **Keep the id, and compare disks before voting.** The restarted voter asks the others for their logs,
   takes the most up to date, and counts its vote in the highest term as spent. Chosen: a power cut is then
   an ordinary election, and the whole rule is one function, `consensus.Compare`.

A comparison is *sure* if it holds even with one old disk. It is *likely* if it holds only with none, as
with two answers out of three. A likely one waits 1.5 s, then jumps the term. The next leader sees the jump
and moves the index and every epoch far ahead, so even after two faults a lost number does not come again.

Two things follow from the choice. States travel outside Raft, by the path that every node uses, so Raft's
snapshots are empty and a lagging voter is simply started again from the newer state. And an epoch is the
index of the change that began it, so unique indexes give unique epochs.

## Evidence

On the seeded network, with machines starting within 300 ms of each other, a power cut of 3, 5 or 8 nodes
healed in at most 0.6 s, also with one old or empty disk. With one machine away it took 2.5 s among five voters
and 3.8 s among three: a leader that has just started gives the others 2 s to start too, before it moves their shards.
5,000 random histories (3 to 8 nodes, up to 12% loss) broke no invariant.

Planted bugs were caught: sending before the sync, no jump, and trusting one's own disk. The last was
caught by only one test at first, and that one was about something else. Random histories rarely have a
lagging voter and an old disk at the same moment, so that case now has a script.

## What went wrong

The first founder could crash after others had heard the new cluster's id but before any had its state.
All three then waited for ever for that state, and none would found again. A test that restarts founders
in that half second found it. A node now forgets an id under which it has seen no commit and got no state.

A voter that came back during an election raised the term and so deposed the winner. The others stayed loyal
to it until their timeout, which cost 0.85 s in a simulator trace. A deposed leader now tells them.

Cluster time was first saved every 10 s. The whole-system simulator showed deadlines firing late after a
power cut, since time went back by that much. The caller now passes in a floor from its own log.

## Likely was not enough

Going on from a likely log was wrong. One machine was down, the other two went on and crashed, one came back from a backup and one was late. The group then went on from a view
that lacked the shards' newest epochs, and 600 of 600 published verdicts were gone with no mark. The jump kept numbers unique, and we had taken that for safety.

`consensus.Weigh` now counts as the shards' elections do: the silent voters, and one old disk or all the empty ones, must not make up a majority. It is asked for every set of voters in the newest log,
since a group of five may have shrunk to three and gone on. "Likely" now means that it would take several old disks. The same faults now lose nothing, with three nodes and with five.

The price is that one of three voters can't restart while another is silent. Even a running third voter can't know that the other two didn't go on without it.
To win most of that back, a voter that has been down for 3 s is removed even from a group of three. The two that are left are a majority only together, so either can restart with any disk.
That loses one case: the third comes back just as one of the two dies, before it has its vote again.

A node that returns with a view that the group went on without was only logged. The view now lists its jumps, so such a node knows, and has the shards that moved there reset.

One mistake on the way: when all five voters moved to new addresses, the three seeds had been enough. Now they needed a fourth, whose address they didn't know. A voter now asks back whoever asks it.

These tests had the old rule as their premise, and were replaced:

| test | was | is |
|---|---|---|
| `TestCompare` | Two disks of three are likely, and four of five are sure. | Two of three are unknown, and four of five are likely. It has five more cases. |
| `TestPowerCutHealsDespiteOneBadDiskOrMissingMachine`, with a machine away | Three nodes go on, and all is fully copied in 5 s. | Three nodes wait a minute and name the missing one. Every shard serves in 5 s, and is fully copied within the grace and a second more. |
| `TestAnOldDiskAndACutTogetherNeverReuseAnEpoch` | The group goes on, and skips the lost numbers. | As `...LoseNothing`, it waits and keeps acknowledged rules. |
| `TestBothHoldersDieAndTheWitnessLeads` | Both holders are former members at once. | Both are away, three acceptors are left, and in the end there are three members. |
| `TestRepair`, three cases | The witness becomes the new holder. | The home's planned backup does, and the witness stays. |

## Limit

Two empty disks among three voters need an operator, even if the survivor has everything: nothing can show that it has.

## When the group counts as whole

One simulator seed of 12,000 (9106623, at `3493c66`) left the group without a leader, though `under_replicated` had been 0 between two lost disks. That number counted only shards.
A voter came back empty and was admitted, and all power failed 2 ms after it had taken over the log, before its sync. A second voter's disk was emptied in the same cut. No verdict was wrong.

We took it for a window of milliseconds. The script that we wrote for it (`internal/sim/voters_test.go`) found two wider ones, among four nodes with three voters.
A dead voter keeps its vote for 3 s, and its shards can be copied sooner. And a voter whose disk hung kept its vote for good, since Raft answers heartbeats without a sync.

| option, weighed on paper | finding |
|---|---|
| Admit a voter only after its sync | Its shards would wait for a comparison that can take 1.5 s or never end. It does nothing for a dead voter. |
| The voter reports its sync | A new message and a new field in the stored state, which earlier releases can't read. |
| The leader reads it from Raft | Chosen. A voter acknowledges entries only after a sync, and only the new process can have acknowledged the entry that admitted it. |

The leader records the sync in a field that the state already had, so nothing new is sent or stored. A voter that is down for 3 s now loses its vote even if it answers.
Counting newly appointed voters too made a planned restart show as under-replicated, so the leader now waits for a newcomer's sync before it changes the voters again.
The price is that `under_replicated` stays above 0 for at least 3 s after a voter dies.

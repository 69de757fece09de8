# Commits in flight when a leader steps down

## The problem

`TestKeysOfAPausedNodeFillNoWindow` pauses one node under 20,000 events a second, on a network where a commit takes 62 to 66 ms.
On five nodes, keys for which that node was only a spare waited 125 ms, and the limit is 100.

The longest waits were listed by the time of sending and by the paused node's seat. The spares' shards were undisturbed
for 400 ms, so nothing waits for a spare. The delay came when the control group dropped it. That begins an epoch, and the home
steps down and campaigns. It ignored the answers to its entries in flight, so a commit that was nearly done waited for the election
and for the new ballot's first entry: four more one-way trips.

## Options

| option | result |
|---|---|
| Keep a dead spare as an acceptor for a while. | Not built. It only puts the same delay off, and two more failures in that time would leave the epoch unsealed. |
| Let the leader keep its ballot when only spares change. | Not built. It changes the rules for sealing, on which every invariant rests. |
| Go on counting answers in the old ballot. | Chosen. The longest wait fell from 125 ms to 91. |

An entry that a quorum has synced in its own ballot is committed, whatever its leader has heard since. So the former leader
answers those hosts, as one that got the view later would have. It changes nothing in its log. The same code serves takeovers and hand-backs.
The model checks these late commits against every election and every applied entry.

## What remains

A commit that reaches the home during the election still waits for it, which is at most one round trip more.
Lookups, commits of large states and the publishing of verdicts wait for the new leader.

# A member keeps its old copy until the shard is whole

It replaces the last paragraph of [the returned holder](bugs/returned-holder-is-wiped.md), which accepted the wipe.

## Problem

Three real nodes published 500 violations. One was down for 8 s, and came back with its whole disk. Half a second later the other two lost theirs, and 198 to 251 of the 500 were gone, in three runs of three.
So were 7 to 40 of about 125 that had been published after the return, on three disks.

There were two causes. With no third node to copy to, two holders count as whole, so the absent keeper lost its seat and the log was trimmed. At its return it deleted its tables, and the copy took seconds.
And a reset that found no whole tables cleared the partial ones, which had the verdicts since the return.

The simulator had missed both. Its ledger asked for only two copies of a verdict if two machines had been alone at any later time, which excused exactly this deletion.

## Options

The first three were weighed on paper.

| option | finding |
|---|---|
| Keep the seat while no successor exists | It moves the wipe to 131,072 entries, or to the first expiry. The logs of 1,024 shards could grow to tens of gigabytes meanwhile. It does nothing for a new third node. |
| Withhold verdicts until three tables are whole | A copy can take minutes. |
| Copy over the old tables in place | It needs no more disk. But a changed state is applied to whatever record is there, with no check of its version, each chunk would have to delete a range of any size, and the chains of verdicts and the catalog would have holes. |
| Set the old tables aside | Chosen. A disk already had a ring of places for that, and a way to hand them over after a reset. |

## Design

One function is called wherever a member gives up tables or a log (`replication/keep.go`). It sets them aside unless three other keepers are whole, so an ordinary move does nothing new.
Each place now stores the epoch of its last entry. From that alone a node tells an older copy, which waits until the shard is whole, from tables that a reset gave up, which are handed over. Places of earlier releases have no epoch, and are all of the second kind.

A spare's log and partial tables are set aside too, since they hold the third copy of whatever is published during a copy.

## What went wrong

With only that, the script on real nodes held, and our own test still lost a verdict. It repeats an event just after the recover. The blank shard judged it anew 1.8 s before the handover, which then left the published verdict out.

Our first guard made the home refuse requests while it had a handover. The repeat still got through: that guard lived in one process, and began only at the next tick. The home now verifies no second holder until it has handed over.
The view already keeps such a shard from answering and from moving, so nothing new is stored.

## Result

The script loses 0 of 500 and 0 of 125. The ledger now fails any deletion that takes a verdict from a disk while fewer than three others have it, and also checks the deletion of tables that were aside, at the checkpoint that makes it last.
The log's model has the same invariant, with the script `needs_old_copy`.

## Cost

A returning node of a cluster of three has its old tables beside the new ones for as long as the copy takes. It returns as a witness, so the new ones have no states.
The states that are aside are not offered to a state recovery. A node that loses its seat six times with no whole copy between runs out of places, and merges two in one step.

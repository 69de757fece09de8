# A cursor is exact, or gets 410

It supersedes [reigns](reigns.md), [cursors-that-remember-lost-logs](cursors-that-remember-lost-logs.md), and the part on restores in [cursors-and-histories](cursors-and-histories.md).

## The problem

A cursor tried to repeat nothing even after a restore or a recovery. For that it named the ballot and the reign of each shard's last verdicts, the ends of earlier reigns, and its places in lost logs, and every stored batch of verdicts named its own.
Each of those was added for one case, and the last entry about them ended with a proof that no bounded cursor can cover all. Seven known issues were left. Five were about restores from more than eight restarts ago, where the code had to guess whether its own node was behind.

## The invariant

A cursor never skips a verdict, and repeats one only after a 410. `TestRandomDisasters` and `TestRandomHandovers` check that of every follower.
They used to excuse a repeat that two homes had each judged, with or without a 410. They now excuse every repeat after a 410, and none without.

## The design

- If the view has the cursor's newest history, each home cuts the place back to the last decided verdict with which it left that history. A place that moves means 410.
- If not, the leader confirms the view. If the history is still unknown, the cursor gets 410 and starts over.
- **One rule proves a restore:** a signed cursor has come further than the cluster did from some history. Every shard that has left that history with no reset then gets one.

A cursor names its last eight histories, which tell where it parted from the view. If the view has none of them, they count as parting at the founding. An earlier reset then passes for this one, so that cursor is too old to prove anything, and the 410 tells the operator to declare the restore.

## Options

| option | finding |
|---|---|
| Let no cursor mark keys | It deletes 70 more lines. But a reader is the only witness of a restore that nobody has declared, so that restore would stay a silent loss. |
| Name only the newest history | On paper: nothing then says whether a reset came before or after the two parted, so each showing of an old cursor would mark all keys again. |
| Note in the view each lost history that has caused a reset | On paper: it is exact at any age, but needs a new list in the view that grows, and marks again for each reader that was in another lost history. |
| Give 410 to the cursor of any other identity | Built first, since two restores of one backup are siblings and no list of predecessors would name them. But every reader would then start over after every restore, and a reader that is pointed at the wrong cluster would go on. A cursor names its cluster's first identity instead, which restores inherit with the histories. |
| A new format for the text | Not needed. Format 2 has just what is left, and `5a0151f3` reads it with its signature. Nodes of both releases therefore serve each other's cursors during an upgrade. |

## What it costs

- A follower that had read a shard's undecided last entries gets them again after `rove recover`. In the scripted cases that is one commit.
- A cursor from a lost history reads all kept verdicts again. `rove forward` leaves those out.
- Such a cursor gets 503 while there is no leader. Before, any shard's answer was taken as proof that the node was not behind, which gave good cursors a false 410.

## What we learnt

- **The place at which a shard left a history was the end of its log.** A shard that needs two elections to start logs an empty entry where a lost verdict stood, so a cursor that had read that verdict seemed to be in time, and marked nothing. No reader is ever beyond the last verdict, so that is now the place.
- **Deleting the writer was not enough while releases mix.** A node of format 5 trusts the record of reigns. After a new home had logged verdicts without ending the reign, an old node's recovery could have skipped some. So a new home deletes that record. We found this by reading, and have no run that shows it.
- **That change broke the cursors of `fd5eef8`,** which name the last applied entry and so got a false 410. The test of its stored data found that. They now go back to the last verdict in silence, until the first reset.
- Two scripted tests switched off the first shard's nodes, which are the voters. They now pick a shard with under half of the voters.

Each stamp is 7 to 9 bytes shorter, and no push of verdicts looks at reigns any more. Neither was timed.

# When a disk may go

**The problem.** Four things told an operator that a disk may be thrown away: `rove node remove`, `rove status`, a node's exit code and its log. Each had its own count, and testers lost published verdicts through each:

| who said so | what it left out | lost |
|---|---|---|
| the log | that the third node was restarting | 156 of 600 |
| the log | the tables of a process with no view | about 40,000 of 400,000 |
| `node remove` | tables from before a recover, which only the node knew of | about 35,000 of 400,000 |
| `status` | that the copies which it counted were on leaving nodes | 340 of 1,024 shards |

**The rule** is `View.DiskNeeds`, and all four ask it. A disk is needed while a shard has the node as a member, has had it since the shard was last whole, or may have to ask it in an election; while it votes; and while it has *strays*, which are monitors and verdicts that a reset went on without. A process with no view counts all its tables as strays. Each node tells the leader of its strays, and the leader does not let it leave before they are gone.

`TestNoFreedDiskTakesAThirdCopyAlong` lets nodes leave beside a random restart, crash or pause, and counts the copies on the disks that were not freed.

**Options.**

- *A former member is always needed until its shard has three copies.* This was built first, and is simpler. It turned the stop of one of three nodes into "keep the disk". Two existing tests and the manual treat that as a finished handover, and the contract promises a cluster of two only two copies. So two are enough if no third node with shards is left, running or down.
- *`node remove` asks the node itself.* That fails for a node that dies during its handover.
- *Only a flag in the view.* `4e200e32` drops fields that it does not know, so under an old leader the flag would never clear, and `rove status` would block a rolling upgrade. The flag is therefore written only in format 5. Before that, the leader's own memory holds a running node back, and a dead one's strays are not known. A tester of the change found that the status then passed such a node, and lost 22,000 verdicts, so in format 4 a holder's disk is needed until it has left.

**Cost.** A leaving node waits up to five minutes for a third that is restarting. A node with shards that gets SIGTERM before it has joined exits with 1. Each tick looks at each seat's last epoch.

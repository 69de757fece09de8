# Timeouts stood still for as long as shards moved

**Seen.** Five nodes with 100,000 sleeping monitors had full disks for 12 s, and then some left and joined in turn. Events were acknowledged as usual, but 439 of 1,024 shards
had timeouts that were over 28 s late, and the worst was 64 s. Moves with no refusals before them delayed nothing that long. The checker had passed the run, since it excused
lateness near any change of the cluster. The figure in its summary gave it away.

**Cause.** A refused event holds its key back for 6 s, or for as long as events come back that were last seen before it. The argument that this ends was that each comes back once.
But a return was counted whenever a node *heard* of a later try or a commit. Each move gives a shard a new registrar, which hears old tries from several nodes, or answers one with an old commit.
So a few refusals whose word of commit had been lost kept each other alive, and with them every later one. A build that logged each return showed the horizon all but standing for 40 s, fed only by letters.

**Fix.** A return counts from when it happened. A letter already had the time of a try, and word of a commit now has its age in seconds.
To count no return from letters would be simpler, but a backlog whose retries go to other nodes is seen only by the registrars.

**A wrong guess.** A kept event that stayed parked after the disks had room: `rove_events_kept` was 0.

`TestARefusalLapsesWhileItsShardKeepsMoving` has both ways.
With four rounds of moves after the full disks, the latest timeout was 40, 53 and 76 s late before the fix, and 24 and 26 s after it. Those fell due as the disks filled. With the moves alone it was 6 s.

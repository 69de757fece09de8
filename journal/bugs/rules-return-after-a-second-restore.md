# Rules came back after a restore

**Found** by the simulator's random disasters, in seed 9806015.

**How it showed.** A backup of three nodes was restored, in a cluster that had grown to six and had got a second version of its rules. The restore was declared, but the cluster had both versions, and no node was refused.

**Cause.** A node from a backup joins a living cluster, since the operator has then put only some disks back. It took any node that heard a leader as proof of one.
In the seed, a node outside the backup started in time for the last ping of a leader that had lost power. A node that wakes from a pause reads such pings too.
A node that gave up its history for that of a restored cluster trusted the same word.

**Wrong guesses.** It needs neither a second restore nor a power cut, and the word does not come from a saved view.

**Fix.** A node that hears a leader answers a fetch from another line only once most voters have confirmed that leader, after the fetch came. Only such an answer shows a living cluster.

**Cost.** A round of heartbeats for each such fetch, and one more field in format 3.

**Tests.** `TestANodeThatSleptThroughARestoreBringsNoLaterRulesBack` is scripted, and `TestASecondRestoreThatLosesPowerBringsNoLaterRulesBack` has the seed. Both failed before.
On five real nodes, with a leader outside the backup that was paused through the restore, the later rules came back in two runs of two, and in none of two with the fix. With a paused follower, it did not show in six.

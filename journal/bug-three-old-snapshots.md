# Three old disks lost a commit with no mark

**Found** by a tester with recorded runs (record-8), and recorded by the project as R2 and R3. All three keepers went back to snapshots, while both spares kept running. An acknowledged event was gone, and nothing was marked.

**Cause.** A spare heard of the log only at a leader's first entry or while a keeper was late. So no promise could show that the keepers had gone back, though the host had been told of the commit.

**Fix.** A leader tells its spares where the log begins about twice a second, and they store that. A keeper whose log ends before it is known to be old, also after a power cut.
For the last half second, each confirmation to a host names its place in the log. A member gives the latest in its promise, and any other host tells the home.
The shard then waits for an operator. If the word comes after the election, the shard is reset and its monitors are marked.

Work before this fix had already dealt with R2: a disk that is empty, or older than a restart, [stays known as bad](knowing-a-bad-disk.md). `TestThreeDisksLostInTurnWaitForAnOperator` has that case.

**What can't be noticed.** Suppose that every disk with a commit goes back to just before it, and every process that heard of it has ended. The disks and processes are then exactly those of a run with a power cut at that moment, before the commit.
No rule can mark in one run and not in the other. R3 is the same while the one member that knows better is away: marking there would mark after every power cut that a machine does not return from.

**Cost.** A confirmation has about 6 more bytes. A spare of a shard that commits gets two small messages a second, each with a write.

**Tests.** `TestThreeOldSnapshotsAreNoticedByThoseWhoKeptRunning` and `TestThreeOldSnapshotsAreNoticedByAHostWithNoSeat`. Without the fix a lookup said `live` with one of two events, and there was no mark.
A first version brought the right disk back at the end. The shard went on waiting, since a disk from before the last restart counts as replaced. The script now says that the shard waits.

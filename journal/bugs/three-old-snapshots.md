# Three old disks lost a commit with no mark

**Found** by a tester with recorded runs (record-8), and recorded by the project as R2 and R3. All three keepers went back to snapshots, while both spares kept running. An acknowledged event was gone, and nothing was marked.

**Cause.** A spare heard of the log only at a leader's first entry or while a keeper was late. So no promise could show that the keepers had gone back, though the host had been told of the commit.

**Fix.** A leader whose log has rested for half a second after a write tells its spares where it begins, and they store that. A keeper whose log ends before it is known to be old, also after a power cut.
For a log that has not rested, each confirmation to a host names its place in the log. A member gives the latest in its promise, and any other host tells the home.
The shard then waits for an operator. If the word comes after the election, the shard is reset and its monitors are marked.

Work before this fix had already dealt with R2: a disk that is empty, or older than a restart, [stays known as bad](../knowing-a-bad-disk.md). `TestThreeDisksLostInTurnWaitForAnOperator` has that case.

**What can't be noticed.** Suppose that every disk with a commit goes back to just before it, and every process that heard of it has ended. The disks and processes are then exactly those of a run with a power cut at that moment, before the commit.
No rule can mark in one run and not in the other. R3 is the same while the one member that knows better is away: marking there would mark after every power cut that a machine does not return from.

**Cost.** A confirmation has about 5 more bytes. A spare gets one small message, with a write, whenever its shard comes to rest.

**Tried.** At first spares were told twice a second under load too, which would also cover a busy shard whose hosts all restart. `TestKeysOfAPausedNodeFillNoWindow` then waited 109 ms against its limit of 100, so we gave that up.
That test is near its limit anyway: with other seeds and no such messages, 4 of 12 runs were over it. The excess comes from the elections after the paused node is declared down, which fill the host's limiter.
Two variants that still sent a message during that test failed it as well. The present one sends none there.

The longer confirmation shifted `TestCrowdedKeyMovesInAnOverloadedCluster`, which then failed at its one seed, in two encodings. Over 48 seeds it failed once with the change and once without, and the mean of the longest wait was 3.4 s both ways.
So we replaced it. It now runs three seeds. Each must keep the share and the limit relative to a lone key, and their median the limit of 5 s.

**Tests.** `TestThreeOldSnapshotsAreNoticedByThoseWhoKeptRunning` and `TestThreeOldSnapshotsAreNoticedByAHostWithNoSeat`. Without the fix a lookup said `live` with one of two events, and there was no mark.
A first version brought the right disk back at the end. The shard went on waiting, since a disk from before the last restart counts as replaced. The script now says that the shard waits.

**The rest of R3.** After a power cut both holders are back to just before a commit, and the witness stays away. `TestTwoOldDisksAreNoticedOnceTheAbsentMemberReturns` starts the four other machines from the same disks,
once after such a commit and once with none. So whatever they do in one run they do in the other. To wait would stop the shard for good after any power cut that one machine does not return from, and to mark would make all its monitors inconclusive.
The promises rule both out, so they now list this limit. The test shows the mark when the witness returns.

A first version of that test had one commit, and got no mark even then. The witness had the entry, but had not heard that it was committed. That is what a power cut in the middle of a commit leaves too, so it can't be marked either.

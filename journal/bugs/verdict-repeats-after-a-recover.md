# A follower got a verdict again after a recover

**Found** by new seeds of the simulator, about one in 5,000, and then on real nodes by a tester who checked a record of clients' requests.

**How it showed.** Three machines are lost and an operator recovers. A follower gets 410, resumes at that answer's cursor, and gets some verdicts a second time.
Seeds 9420389, 9432392, 9436307 and 9624103 fail so at commit 536b9b9. In each the two copies are the same, down to their time, and lie among the entries that only the recover committed.

**Cause.** [A reset parts the histories](cursor-skips-what-a-recover-committed.md) where its disks knew their commits to end. A member learns of a commit only with the next entry, so a reader can be further.
A cursor held only an index for each shard. So the survivors saw the same whether the reader had read their last entries, or others that the far side of a cut had put there.

**Fix.** Each place in a cursor now has the ballot of the home that gave it, and a reset logs how far its undecided entries go, with the last one's ballot (`shard/history.go`).
That entry's leader had every commit of its own and of earlier ballots. So a reader whose ballot is no later has read these very entries, and goes on behind them.
Empty entries at the end don't count. A leader may have added one after an earlier reset, or on old disks, without having every commit.

**Other ways.** Ballots were first rejected on paper, as making cursors two or three times as long. Shards share few of them, so a list and a few bits for each shard do.
The ballot of the reader's last entry would not do, since a later leader can commit an entry of an earlier ballot in place of the survivor's.
Trusting the log's end where most members are at hand would skip verdicts if one of them had promised a later leader just before the cut.

**What no cursor can tell.** If the reader has gone on with a later home, that one's election either kept the survivor's last entries or replaced them, and the survivor's disk is the same in both cases.
The disk can be from before any of the shard's elections, so a cursor would need a bit for each of them, without bound. There the verdicts of the undecided entries still come again, since the other choice skips some.
So they do for a cursor of an earlier release, until it has been used once. The promises page says so. `rove forward` delivers at least once in any case.

**Cost.** Cursors have format 3, and those of formats 1 and 2 are still read. With 64 shards on five nodes, one grew from 110 characters to between 140 and 159.
Reads, pages and barriers between nodes carry a ballot, which is a few bytes.

**Tests.** `TestAFollowerGetsNoVerdictAgainAfterARecover` and `TestACursorBeyondARecoveredLogResumesAtItsEnd` fail without the fix, and the test of the earlier bug fails if every ballot is trusted.
`TestACursorFromAnUnknownHomeRepeatsOnlyTheUndecidedCommits` holds the limit. The four seeds pass with the fix on 536b9b9, and the simulator's checker is unchanged.

**Rerun.** Three of five real nodes were killed under load. Four runs repeated 18 to 29 of about 7,000 verdicts before the fix, and four repeated none after it. None skipped any.

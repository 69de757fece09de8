# The marks of ended monitors delayed timeouts after a restore

**Found** by a tester of [the fix that gives those marks](reset-leaves-ended-keys-unmarked.md).

**How it showed.** Three nodes with eight shards and 600,000 ended monitors were restored. Timeouts of new keys came up to 72 s late, and the last live monitor was marked after 79 s. With 1,024 shards those were 3.6 s and 8 s.

**Cause.** The sweep gave each ended monitor a timer, far faster than a shard fires them. Due timers fire in the order of their keys, so all others waited among them.

**Fix** (`shard/sweep.go`). The sweep marks ended monitors itself, 32 at a time, and goes on when those are committed. Their timers stay only in case that fails.
A first version did not wait for the commit. It filled the shard's log, so that posts took 0.9 s and live monitors 5.5 s.

**Cost.** These marks now yield to live traffic, as the rest of a sweep does. All were given after 50 s with eight shards, against 80 s before, and after 21 s with 1,024, against 23 s.

**Test.** `TestTheMarksOfEndedMonitorsDelayNoOthers` failed without the fix. On the real nodes, live monitors are marked after 1.5 s, and no timeout is over 0.4 s late.

# A home that was ahead made other nodes' timeouts early

**Found** by reading the code, and shown in the simulator only. A shard's members work on behind a cut while all others are down. The cut heals just as those start, and a commit arrives before any word of the time.

**Cause.** The host set the deadline by the cluster's time, and the home dated the commit by its own. After its new start it [moved the deadline back](bug-timeouts-late-after-time-went-back.md) by its whole lead. With a lead beyond the timeout, it fired at once.

**Fix** (`shard/commit.go`, `shard/serve.go`). A commit with a deadline is dated at most half a second after its host's time. One that seems older than any host would wait, and whose deadline has passed meanwhile, is ignored. That does not cover a commit of 2 MiB or more, which may really take so long.

**Test.** `TestAHomeThatIsAheadMakesNoTimeoutEarly` has three outages. The two shorter ones fail without the first change, and the longest without the second.

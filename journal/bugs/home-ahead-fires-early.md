# A home that was ahead made other nodes' timeouts early

**Found** by reading the code, and shown in the simulator only. A shard's members work on behind a cut while all others are down. The cut heals just as those start, and a commit arrives before any word of the time.

**Cause.** The host set the deadline by the cluster's time, and the home judged it by its own, which had run on through the outage.

- It dated the commit by its own time, and after its new start [moved the deadline back](timeouts-late-after-time-went-back.md) by its whole lead.
- With a lead beyond the timeout, it fired at once.
- With a lead of under a second, it heard the right time and slowed its clock, but went on firing deadlines by the slowed one.

**A first fix that fell short.** It ignored a commit that seemed older than any host would wait, 3.5 s. It had to let those of 2 MiB or more pass, since they may really take so long.
A test for that gap showed a wider one: a lead of 0.5 to 3 s fired a timeout of half a second early, whatever the commit's size. Age alone can't tell a late commit from a clock that is ahead.

**Fix** (`shard/serve.go`, `shard/commit.go`, `shard/timers.go`). Time goes back only with a new term of the control group, so a commit with a deadline now names the term of its host's view.
A home that has not checked its clock in that term ignores the commit if it seems over 50 ms old, and the host sends it again.
Such a commit is dated at most half a second after its host's time. A home that is giving up a lead fires deadlines by the agreed time.

**Cost.** A commit with a deadline has one more field, within format 3. Where nodes are over 50 ms apart, one that meets an election of the control group can wait 0.4 s for its repeat.

**Tests.** `TestAHomeThatIsAheadMakesNoTimeoutEarly` has three outages, and `TestAHomeThatIsAheadMakesNoTimeoutOfALargeCommitEarly` failed with the first fix.
So did `TestAHomeThatIsALittleAheadMakesNoShortTimeoutEarly`, two of whose cases also fail if deadlines fire by the slowed clock.

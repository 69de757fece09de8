# Events that were refused during an outage came back too late

**Found by** a tester of the operator's tools, who followed up a single `missing_event` that an earlier tester could not explain. `160ee38` has it too.

**How it showed.** Three of five nodes were killed for 22 s. Senders tried again 4.5 s after each 503, within the promised 6 s. Of 200 keys, 20 got `missing_event` and 19 got `overdue`.

**Cause.** A home that is away hears of no refusal. It began with a grace of 2 s, which is less than a sender may take.

**Fix.** A host keeps the time of its latest refusal for each stalled shard, and tells the leader of it for 6 s. A home that is new or has stood still holds its deadlines back until then.

**Mistakes on the way.**
- We first told each leader once. The tester's case still failed on a busy machine, presumably because a home that has yet to take office ignores the message.
- The hold also delayed the marks after a restore, which two tests of old disks noticed. Now it applies to deadlines only.
- Reporting every refusal slowed an overloaded cluster. Now only those of a stalled shard count.

**Cost.** After such an outage, a shard's timeouts fire up to 4 s later than before. The start of a flood looks like a stall, so the simulated flood of `TestOverloadedClusterRunsAtItsCapacity` takes 7% longer on five nodes.
A node that restarts forgets its refusals (`TestADeadlineWaitsForARefusalAtANodeThatHasRestarted`). So the others now hold the keys that the last rounds named for one lease after any restart.
That test failed in 3 of 40 random streams before, and in none of 80 since.

**Test.** Three cases of `TestADeadlineWaitsForEventsThatWereRefusedInAnOutage` failed without the fix.

**Rerun.** The tester's script held in three of three runs on a busy machine.

**More cost.** A tester of the fix saw that the hold also begins when one node returns from a cut. With one of three cut off for 6 s, the latest timeout fired 8.1 s late, where it was 2.6 s.
With one of five flapping, 33% of the answers that were 2.5 s late passed, where 11% did. Kills and floods were no slower.

**Open.** First arrivals are only in memory. A tester of deadlines restarted all three nodes while full disks refused 100 timely answers, and all were `overdue`, as with `4e200e32`. `TestARefusedAnswerCountsThoughAllNodesRestart` is expected to fail.

That fix had a fault of its own. A tester of the cluster killed ten nodes by turns, one in four seconds, and some timeouts came 55 s late. A new process did not know that its last one had held a key, and took it again.
It now takes no key that is older than itself (`TestAProcessInheritsNoKeyThatIsOlderThanItself`). The same run's worst timeout was then 10.9 s late, against 12 s before either change.

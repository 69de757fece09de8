# A node that returned under load withheld verdicts without end

**Found** by a tester of the copies, while reading [the fix that brought learners](returning-node-stalls-all-keys.md). Three nodes with a round trip of 40 ms took 15 MB of events a second, and one was away for 5 s.
Events were acknowledged at once after its return, but new violations were not listed within 60 s. No release had this bug: under `160ee38` the events waited 10 s, and the verdicts came with them.

**Cause.** Verdicts wait for a learner, and commits don't. A learner has 256 KiB in flight, so a long round trip or a slow disk can make it slower than the log. Each round was then longer than the last, and the limit of 20 rounds was never reached.

**Fix.** The leader compares what a learner has taken with what the log has gained. It does so once the log has gained as much as the learner had missed, but after 2 s at the earliest and 15 s at the latest. If the log has gained over three quarters as much, the learner becomes an acceptor, and commits wait for it.
It stays stale until it has caught up, so the shard does not count as fully copied. It has 1 MiB in flight meanwhile.

**Failed attempts.** Judging after 2 s in every case brought the old stall back: in the script of core-9, where many shards share the link, an event waited 3.4 and 2.1 s. It now waits 0.1 s again, in two runs.
The first version also reported such a learner as verified. We took that back before it ran on real nodes, since the planner would have dropped other copies on its word.
The first test had one verdict, and passed without the fix: a verdict shows once the log is trimmed past the shard's last one. It needs verdicts that keep coming, or large keys that pin the log.

**Cost.** Under such a load, events wait for the rest of the catching up, as they did before there were learners. Verdicts still wait for all of it.

**Test.** `TestLearnerThatGainsLittleWithholdsNoVerdictForLong`, with a far node and with a slow disk. Without the fix, 125 and 107 of 500 verdicts were published within 6 s. The tester's script now lists its violations after 13 s.

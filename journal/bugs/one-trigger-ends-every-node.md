# One trigger's verdicts ended every node that led its shard

**Found by** a tester of the engine (engine-1). One event with a source name of 260,000 bytes, under 600 rules, ended two nodes of three.

**Cause.** Each verdict repeats its trigger's source. Verdicts were cut into portions between events, but never within one, so one entry had 156 MB and failed the store.

**Fix.** Once a portion is full, a trigger's further verdicts go into the state, which has the name once (`monitor/owed.go`). The next fold of the event, or the home's deadline, gives them. Rule names now count toward a portion, and a message is cut at 4 KiB.

Two other ways were weighed on paper. A limit on names would refuse events that are taken today. One name for each batch of verdicts would change every reader, and still leave the messages unbounded.

**Cost.** Two new kinds of record, which `160ee38` can't read.

**Test.** `TestTheVerdictsOfOneTriggerComeInPortions` covers a trigger that is ready, released, dropped and timed out, with and without a second fold. Without the fix it got 301 verdicts at once.

**Rerun.** No node ends. The event gets 503 once and then 200.

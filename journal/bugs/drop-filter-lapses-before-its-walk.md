# A drop filter lapsed before a shard had marked its monitors

**Found** by the tester who checked a record of requests. A shard was out of service while a client dropped an event of 200 live keys. None of them was ever marked.
[Longer filters](drop-filter-ends-before-a-long-within.md) hid the first script, but with no `within` and all three keepers down for 22 s, it was still 0 of 200.

**Cause.** The control group's leader ended a filter by cluster time alone. A shard that was down, or whose walk was resting or slow, never used it.

**Fix.** Once a filter is past its time, each home walks its entity once more, commits any marks that are still owed, and reports that (`shard/lapses.go`).
The leader ends the filter when every shard has done so. After an outage, a home first waits for the senders that it refused. A new home walks again, and a new leader hears the reports again.

**Rejected on paper.** A fixed wait after the last outage would have been a guess at how long a walk takes.

**Cost.** There is one more walk for each filter that ends. While any shard is out of service, old filters go on marking their keys in all the others.

**Tests.** `TestAFilterWaitsForAShardThatIsOutOfService` and `TestAFilterWaitsForASlowWalk` failed before. On real nodes 200 of 200 keys are now marked. The slow walk was shown only in the simulator.
The stand-in for a home in the control group's tests now sends the new report.

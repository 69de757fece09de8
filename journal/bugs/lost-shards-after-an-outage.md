# Shards were called lost just after an outage had ended

**Found** as a lead in fault runs, and repeated by a reviewer of the changes to copies. Four of five nodes were paused for 5 s. Within 0.2 s after they resumed, `shards_lost` was up to 5, and the status advised `rove recover`. That would have given up monitors which were whole.

**Cause.** The node that kept running had campaigned in vain, and reported its shards lost. With no leader to hear them, the reports were kept. They reached the control group exactly when the missing machines were back.

**Fix.** A node passes that report on only once it has heard a leader for 2 s. Dropping the kept reports alone would not do, since a candidate asks the silent again only once a second, and goes on reporting until then.

**Cost.** A shard that really is lost shows as such up to 2 s later after a time without a leader.

**Left.** While the control group has a leader, a shard that was rightly called lost stays so until its election ends, up to a second after its machines are back.

**Test.** `TestAnOutageThatIsOverIsNotALostShard` failed without the fix. On real processes, three of six such outages showed it before the fix, and none of six after. Kills and restarts of three to five nodes did not show it before the fix either.

**An attempt at what is left (J23).** A candidate whose shard was called lost asked the silent every 100 ms, and not every second. In eight simulated outages the shard was found after 60 to 240 ms, where it had taken 60 to 300 ms.
`TestAShardIsNotCalledLostOnceItsMachinesAreBack` allows 200 ms, and still failed. The election, its first commit and a change of the view all come after the machines are back, and each lost shard would ask ten times as often for the whole outage. It was undone.

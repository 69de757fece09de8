# Marks come late on a starved cluster

Recorded by the project (R23, with R24 and R39). In [the last audit](audit-of-the-finished-round.md#the-fault-that-stands), `state_lost` took 239 s where 27 are allowed. **This is still open.**

**Rerun.** That audit's recorder and its five million parcels were not kept, so we could not rerun it as it was. A smaller case had five nodes with 435,000 keys on three cores, beside 40 busy loops. Two disks were emptied, and single nodes then stuttered or restarted for 45 s. All 128 watched keys were marked, the first after 16 s and the last after 31 s.

In the simulator, a witness that runs for 5 ms in every 155, and is taken for dead every few seconds, needed 98 s for 10,000 marks. With 20 ms in every 140, it needed between 26 and 31 s.

**Cause, as far as we saw it.** One witness inherits all 205 shards. Its budget for reading indexes is by the tick, and a late tick cuts it to a sixteenth, which is one shard. It had listed the lost monitors of only 9 shards when the wait ended. The rest depend on a new home's review, which first goes through all shards for deadlines. Most marks came only as the shards moved to other nodes, about two a second.

**Failed attempt.** We gave the review its full budget while a home may owe marks. The worse case still took 98 s, and the milder one ended at the same time as before, so that was taken out. Lifting the other budgets too would make the ticks later still, which gets the node declared down. Handing such shards to nodes that are well, sooner, is the next thing to try.

**Not tried.** [The other late marks](bug-slow-holder-delays-marks.md) (R24) and the late timeouts with millions of monitors (R39) were not worked on here.

**Test.** `TestStarvedHomeMarksLostStatesInTime` is expected to fail. It had 1,097 of 10,000 marks in time.

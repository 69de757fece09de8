# Marks came late on a starved cluster

**Recorded** by the project (R23, with R24 and R39). In [the last audit](audit-of-the-finished-round.md#the-fault-that-stands), `state_lost` took 239 s where 27 are allowed.

**How it showed.** In the simulator, a witness that runs for 5 ms in every 155, and is taken for dead every few seconds, gave 957 of 10,000 marks in time. All of those came from other nodes, as the shards moved away.

**Cause.** There were two.

- A home gives marks only while its log has made progress in the last 200 ms. It noted that progress later in the same tick. So a node whose ticks were further apart than that never gave one.
- A late tick cuts the budgets to a sixteenth. One witness inherits 205 shards, and its review then opened one index a tick.

**Fix.** Progress is noted first. What late ticks take from the marks, and from a review that may find some, is given to the chores. Those run in slices by the clock, so they make no tick much later.

**Failed attempts.** Giving the review its full budget changed nothing, and neither did lifting the marks' too, because of the first cause. Mending that alone changed nothing either.

**Cost.** A node that is behind spends up to a quarter of its time on marks that it owes, where it used to put them off.

**Test.** `TestStarvedHomeMarksLostStatesInTime` has all 10,000 in time.

**Rerun.** That audit's recorder and its five million parcels were not kept, so we could not rerun it as it was. Five real nodes had 100,000 keys on four cores. Two came back empty, and their witness was stopped for 250 ms in every 265.
The last of 20,003 marks came after 18.7 s, and after 34.7 s with `160ee38`. Each is one run. A node with too little CPU for its marks will still be late, as the promises say.

# The newest verdicts were incomplete among distant nodes

**Found by** a tester of the records of requests.

**How it showed.** Five healthy nodes had round trips of 200 ms. `/v1/verdicts/newest` took 3 s, listed 96 of 100 verdicts or 625 of 1,000, and reported over 1,000 shards as missing.

**Cause.** A list is gathered in rounds that each ask a few shards for a few verdicts, so that homes read little at a time. It takes about eight rounds, each of two round trips, and has 3 s in all.

**Fix.** If the time left is too short for 16 rounds like the last, a round asks every shard that could be on the list. It asks the likeliest for the whole list, and the others for less by their rank.

**Cost.** Such a round reads up to 14 times the verdicts that are listed. A list also hurries after it has waited for a silent shard.

**Test.** `TestTheNewestVerdictsAreAllListedAmongDistantNodes` had 783 shards missing without the fix. We first gave it round trips of 200 ms, with which the old code passed, since rounds are shorter in the simulator.

**Rerun.** At 200 ms, the lists of 100 and 1,000 were whole after 0.9 and 1.3 s. At 400 ms they were whole after 1.6 and 2.5 s.
There, a round came close to the second that the manual gives a shard to answer.

**Second fix.** A tester of the first fix saw four of eight lists at 400 ms with shards missing. One was empty, and counted 1,015 shards as missing.
Every round waited for a barrier, though only the first needs one. A later round asks for verdicts that were committed by then, so a home that has them now answers at once (`shard/survey.go`).
Without that, the list in `TestAListsLaterRoundsTakeOneRoundTripEach` takes four round trips and not three. On real nodes at 400 ms, seven of eight lists were then whole, after 1.2 or 1.7 s.

**Third fix.** Two cases were left. The first round takes two round trips, so at 600 ms all shards of other nodes passed their second and were missing.
And an answer read only eight spans of its shard, so verdicts that are rare there took more rounds than fit in 3 s.

Each node now sends a receipt for the first question at once, and the second counts from then. The wait for that receipt also tells the distance.
In later rounds a home may read on for as long, 32 spans in each tick, before it answers (`shard/survey.go`). We did not try one larger read, which would hold up a home's commits for longer.

That costs one small message for each node and list, and two fields in the question. Among distant nodes, a silent shard holds a round up for one round trip longer.

Without it, `TestVeryDistantShardsAreNotMissing` had 51 of 64 shards missing, and `TestAShardThatAnswersEveryRoundIsNotMissing` listed 50 of 100.
On three real nodes at 600 ms, six lists had about 680 of 1,024 shards missing before, and were whole after 1.8 s with it. At 400 ms, 62 of 100 rare verdicts in 3 s became all in 1.3 s.

**Still open.** The 3 s hold only one round after the first if a round trip takes almost a second. A shard with more to give than that round can read counts as missing (`TestAShardAlmostASecondAwayIsNotMissing`).

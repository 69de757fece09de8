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
`TestAListsLaterRoundsTakeOneRoundTripEach` listed 21 of 28 verdicts without that. On real nodes at 400 ms, seven of eight lists were then whole, after 1.2 or 1.7 s.

**What remains.** The first round still takes two round trips. A shard that needs over a second for it is missing, as the manual says. That was so in the eighth list, and at 600 ms it is so for all shards of other nodes.

One case is **still open**. An answer reads only eight spans of its shard, so verdicts that are rare there take many rounds. After 3 s the shard counts as missing, though it has answered each in time.
`TestAShardThatAnswersEveryRoundIsNotMissing` lists 50 of 100 at 400 ms, and is expected to fail. We have not tried larger answers, which would hold up a home's commits for longer.

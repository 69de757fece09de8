# Marks came late on a starved cluster

**Recorded** by the project (R23, with R24 and R39). In [the last audit](../audit-of-the-finished-round.md#the-fault-that-stands), `state_lost` took 239 s where 27 are allowed.

**How it showed.** In the simulator, a witness that runs for 5 ms in every 155, and is taken for dead every few seconds, gave 957 of 10,000 marks in time. All of those came from other nodes, as the shards moved away.

**Cause.** There were two.

- A home gives marks only while its log has made progress in the last 200 ms. It noted that progress later in the same tick. So a node whose ticks were further apart than that never gave one.
- A late tick cuts the budgets to a sixteenth. One witness inherits 205 shards, and its review then opened one index a tick.

**Fix.** Progress is noted first. What late ticks take from the marks, and from a review that may find some, is given to the chores. Those run in slices by the clock, so they make no tick much later.

**Failed attempts.** Giving the review its full budget changed nothing, and neither did lifting the marks' too, because of the first cause. Mending that alone changed nothing either.

**Cost.** A node that is behind spends up to a quarter of its time on marks that it owes, where it used to put them off.

**Test.** `TestStarvedHomeMarksLostStatesInTime` has all 10,000 in time.

## The rerun, and four more causes

The audit's recorder was not kept, so a script took its place. `fd5eef8` wrote 5.4 million parcels on five nodes, of which about 130,000 stayed live. With a timeout of 12 s, `rove load` sent 1,000 events a second,
one reader read all old verdicts again and again, and another asked for the newest. Both holders of 205 shards came back empty, and single nodes were restarted, cut off or made to stutter for 45 s.
The nodes shared three cores with 4 or 14 busy loops on each. The audit's load of 150 was 5 to 19 a core, depending on how many it had. The seed 61012 draws other faults here than it did there.

It failed as before, with the two causes above mended. Profiles of the witness and the nodes' logs showed why.

- **The witness asked itself about every monitor, within one iteration.** A node's messages to itself are handled before the iteration ends, and each answer led to the next question.
  A million ended monitors took 30 s with 4 loops, and over a minute with 14. It also asked the four others about all of them, and gave no state up until they had answered.
- **Late nodes were declared down,** 23 to 46 times a run. Each death and return gave 600 shards or more a new epoch, and that work made the next node late. The control group's leader went the same way.
- **The search for lost monitors came last,** after the deadlines of 400 other shards, and in turn with eight other chores.
- **It had 1 ms in each iteration,** and those took 100 ms. It got 8% of the node's time, and found 400 monitors a second.

**Fix.** A member with no tables answers with the keys of its log, and is asked only about those. The witness does the same for itself, and asks itself for at most 10 ms a tick.
A process that has stalled three times in 20 s asks the control group for up to 3 s of patience. The search for lost monitors goes first, also during the timeout, with slices that grow with the iterations.

**Failed attempt.** We first gave patience to any process that had twice come back from the dead. That also slowed the failover of real faults that follow each other, and `TestAnyOneNodeIsReplacedWithinASecondAndComesBack` failed.

**Cost.** A strained node that then freezes, or is cut off, is declared down up to 3 s later. Lookups and listings can wait that long, and so do all keys among three nodes.
[That takes a second strained node](patience-with-one-node.md). One that is killed is noticed as soon as ever.
Answers with states have a new kind of item, within format 3.

**Tests.** Without the fixes, `TestMarksDoNotWaitForAPassOverEndedMonitors` read 18,585 entries for one live monitor, and `TestANodeThatIsOnlyLateIsNotDeclaredDownAgainAndAgain` had 45 deaths.
`TestLateLeadersAreNotReplacedAgainAndAgain` and `TestTheSearchForLostStatesKeepsItsShareOfLongIterations` have the rest. `TestAStateInALogIsFoundBehindManyLostOnes` shows that the shorter passes miss nothing.

**Rerun.** About 26,500 marks were owed. Each row is one run on a busy machine. In these, a restart that fell on the witness went to an emptied holder.

| loops a core | | marks by 27 s | the last mark | longest acknowledgement |
|---|---|---|---|---|
| 4 | before | none | a tenth had come after 107 s | 76 s |
| 4 | after | 24,674 | 28.6 s | 20 s |
| 14 | after | 1,353 | 102 s, and all but one by 87 s | 75 s |

**So 27 s are still missed, and this is open.** With 14 loops, and the witness restarted too, the code before gave no mark in 145 s.
The final code gave all by 137 s. Those were twice as many, as the witness was away for about 55 s, and held other shards beside an emptied node. A start checks all tables, which takes 2 s of CPU here, and so 30 to 40 s at that load. In the last row the reader of old verdicts later took a third of the witness's time, and posts waited again.

`TestAStarvedClusterMarksLostStatesInTime` is expected to fail. Five simulated nodes each run for 70 ms in every 1,050, and the last of 10,000 marks comes after 40 to 42 s on three seeds.
The simulator charges nothing for reading tables, so the test shows the starvation and not the age. With turns of 50 ms the marks are in time. With 80 ms in every 1,200, none came in 150 s, which had [a cause of its own](stalls-lose-the-same-frames.md).

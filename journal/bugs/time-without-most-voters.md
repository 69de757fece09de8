# Late answers passed after most voters had been paused and then restarted

One case is no bug, though the promise did not say so. [Another](#what-the-argument-does-not-cover) was a bug.

**Seen** twice. A tester had 27 late answers pass after a minority had run alone for 9 s and all nodes had restarted. And about one seed in 4,000 of `TestRandomFaultsPassNoLateAnswer` passed one.

**Repeated** on five real nodes, with 100 triggers under `within: 3s`. Most nodes were paused for 9 s, and the answers were emitted 2.5 s late and refused by the rest.

| then | the 100 answers |
|---|---|
| The paused nodes wake. | `overdue` |
| All are killed, and start together. | `overdue` |
| All are killed. Two had run on, and return later. | `overdue`, since the three wait for them |
| All are killed. One had run on, and returns after the four have served. | `satisfied` |

**Why the last is within the promise.** A paused process writes nothing. So the four start from the same disks, and get the same messages, as if all five had lost power when the pause began. In that run the time must not count.
No design can tell the two apart without waiting for the fifth machine, and the promises let one machine fail. So a pause that ends in a restart of most voters is sure to count only if a node that worked through it is heard first.

**The oracle** had counted a paused voter as running. On the build that first showed it, 2 of 10,000 seeds failed. In one, two of three voters were paused for 5 s, and one woke and was killed before it had saved the time.
In the other, two were paused while the third started. That one was elected by one that had just woken, whose clock could as well have leapt, so the second for which the starter had stood still was left out.

The oracle now leaves a pause out of an answer's lateness only if most voters are stopped before there is a leader again. Its demands on timely answers are as they were.

A third failing seed was [a real bug](a-trigger-from-lost-time-gave-more.md), and the new oracle still finds it.

## What the argument does not cover

The oracle and the promise at first excused the pause if any one node started during it, which let the second seed pass. A reader of that change objected: there the paused processes live on, and their clocks have measured the time, so the run is not that of a power cut.

Of 1,500 random scripts in which two of three voters pause and the third restarts, two lost time, 1.0 and 3.1 s. The loss has no bound. The starter hears both before they fall silent, and then stands still.
One wakes and elects it. The starter takes no time from a clock that has shown a gap, so both others are told to start again. An answer that is 4 s late then passes.

**Fix.** A starter remembers how long it has stood still while it ran. Once it hears a process whose clock has shown a gap, it counts that time, up to that process's own. A leap can thus add no more than the starter's clock has measured.
If a paused process survives the others' power cut, the time for which a starter waited for them now counts too, as it already did beside a process that worked on. That can give an `overdue`, and never a pass.

**The time for which it was dead.** With that fix alone, 15 of 9,000 such scripts lost 0.3 to 0.9 s, and none lost more. In the one that we traced, that was the time for which the restarted voter had been dead. It had led a term that the first to wake had missed, so that one slowed down to its time.
We first had the starter take the whole time of a clock that is under a second ahead, since a leap is longer. That left 4 of the 9,000, in which a pause was too short to show as a gap.
Now no clock slows down to that of a node which is only starting, and that alone left none (`TestALateAnswerDoesNotPassAfterANewLeaderDiesBrieflyBesideTwoPausedVoters`). Before that change, the narrower oracle saw no late answer pass in 4,000 seeds.

**Tests.** `TestTimeWithoutMostVotersCountsUnlessTheyRestartAlone` has six ways for a pause to end in which it counts, and `TestVotersThatRestartAloneLoseOnlyTheTimeOfTheirPause` the one in which it can't. `TestALateAnswerDoesNotPassAfterOneVoterRestartsBesideTwoPausedOnes` has the bug.

## An attempt at the last case

A tester showed it again (doubt-8, W8), and it is still open.

**Built: count the gap if some node has not answered.** The first leader then moved its time on by the outage's length. That ended the bug in ten of ten draws. But machines seldom boot within a fraction of a second of each other, so it is what most real power cuts look like.
After a minute's outage in which the fifth node came 5 s after the others, an answer that had been emitted at once was `overdue`. Pending timeouts and retentions would run through the outage too, by a wall clock that nothing checks. It was dropped.
None of the two dozen scripts on outages and power cuts that we ran with it had objected. `TestAnOutageDoesNotCountThoughOneNodeIsBackLater` now does.

| on paper | finding |
|---|---|
| Wait for the missing node before any pass across the gap | It may be gone for good, so the wait must end, and the bug is then back. |
| Mark all keys when it returns with a later time, as for two old disks | A node that outlives the others' power by seconds would get every key marked, until an operator ends that. |
| Mark only the keys that passed across the gap by less than it ran | This is right in both runs. But a monitor keeps no margin of a pass, a home needs a sweep that outlasts failovers, and a backtest must do the same. |
| Count the gap only if the voters' machines have not rebooted | It needs no wall clock, and covers processes that are frozen and then killed. But all nodes that are killed and started one by one would lose their outage, which the promise leaves out. |

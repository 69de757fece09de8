# Cuts: judging a key that never ends

This supersedes the ceiling of 23,000 facts in [monitor-state.md](monitor-state.md), its "Past the limits", and the forgotten triggers of [unordered.md](unordered.md).

**Problem.** A monitor freed no fact, step or source. An account with `login -> not logout` got `limit` for every trigger from its 34,716th event on, which hid 22 of 33 planted violations.
A count lasted for 28,329 events, and a plain `require` for 69,450. No exact bound exists, since a late event may name any old one.

## What a cut should be

| option | why not |
|---|---|
| One opaque summary that every later event must follow whole | On paper. One notification that nothing follows, or two flows that never meet, and no event has the whole cut. Ordinary keys would be `inconclusive` wholesale. |
| One summary for each flow | On paper. Flows share roots and partly join, so their totals overlap, and a union of summaries counts twice. |
| An automaton's state for each rule | On paper. It is a second evaluator, which must agree with the search on `where`, ties, three-valued logic and `unordered`. |
| **Keep a few of the real facts, and run the same search on them** | Chosen. |

A cut picks **ports**: the old steps that later events may name exactly. Any known past is then a union of ports' pasts, so old facts with the same ports after them, a **zone**, are seen all or not at all.
That gives flows that never meet, shared roots and dead ends one treatment.

- A sum or count has one stand-in for each zone. `min`, `max` and `distinct` keep the facts that changed them. A total that reads its trigger keeps one fact for each different value, with a weight.
- A chain's facts are sorted into classes by their values and by the classes that lead to them. One stays for each class and set of viewers. With several chains, as many stay as the other chains could take, and a class with fewer leads than that is told apart by their identity.
- A fact that a `not` rules out for all who see it loses its values. So released holds cost nothing, however many ids they had.
- A fact is kept **only for the terms that need it**. Otherwise keeping a blocker of `login -> not logout` would call for one of `logout -> not login`, and so on back to the start. The price is that like terms no longer share their selections.

An event that names any other old step is **hazy**: its past lies between a lower bound and a zone. A stale entry in a clock is the common case, and it resolves at once, since the zone is in the event's past anyway.
Each blur has a hash of the event that was named. A `not` event or a marker with the same blurs follows all that they hide, so even a flow that never rejoins is judged again.
Blind steps, which a full monitor writes, become a haze that never resolves. That revives the keys that an earlier release gave up on.

Two meanings are weaker than "an event with the whole cut in its past is exact":

- Nothing can name a dead end exactly once about 1,000 newer ones have ended. A late join of all of them has the whole cut, but bounded space can't show that.
- `unlinked` seeks missing links only among the facts that are left. `violated` is still true of the recorded order, but the whole history might have said `unordered`. That false alarm has since been [fixed](bugs/missing-links-in-a-cut.md).

## Which idle steps to keep, and what went wrong

Each of these was found by a test that allows no `limit` at all, or by a trial log.

| guess | what broke it | now |
|---|---|---|
| Keep the steps that nothing follows | A source whose last event added no fact is no such step. Revived stale sources looked like ends, and took the room. | Sources with several events have room of their own. Vague steps are no ends. |
| One budget for all ends | A busy flow's notifications crowded out slow flows. | Short branches of a live flow are counted apart. |
| A flow goes on from its last event | A notification followed it. | The last three steps of an idle flow count as its end. |
| A window is kept for each zone | It kept a window for every dead end. We took this for the cause of the next row, wrongly, but it was waste. | A fact goes once the newest fact after it is a window later. |
| A loss ends once a recent marker follows it | The marker grew old while a dead end still saw the loss, and `since` gave `limit`. | A loss names the zone of its marker. |

**Processes that partly mix** were the hard case. In a trial log each request continues its process, follows the last request one time in five, and a new process comes every 200 requests.
Each idle port then splits many zones. With 400 live processes there were 6,314 zones after 30 cuts, their stand-ins passed the room for facts, and the sum was lost for good.
The table counts `inconclusive` among 400,000 verdicts of four rules, with `rove check` on 300,000 events.

| design | 400 processes | 1,000 | 3,000 |
|---|---|---|---|
| no bound on zones | 70,225 | | 89,158 |
| fewer idle ports of each kind while zones are many ("Give up idle ports by their number when zones multiply") | 63,223 | 80,664 | 85,551 |
| **drop the ports that have been idle longest** | 0 | 78,424 | 83,702 |
| also give zones the room of open triggers ("Let zones use the room that open triggers leave", reverted) | 0 | 58,900 | 65,692 |

The last took 45 s and 1.1 GB for 1,000 processes, against 27 s and 0.7 GB. So a total on a key that a thousand processes write with partial links is not solved.
We did not tell apart how much of that is lost stand-ins, and how much a process that returns after its last events were given up. Either way, all that follows has an unknown sum.
1,000 flows that never meet had no `inconclusive`, and 3,000 had 30,233. One chain through 3,000 processes had none, with or without generations, and nor had ever new short flows, or a star round one old event.

### More ports and more room, again

We built these for the three tests of `open_bugs_test.go` about long keys, and for seed 6517 of `TestCutsLimitNoEventThatHasItsFlowsPast`. The first two tests have a tenth of the usual sizes. None of the changes was kept.

| change | what it mended | why it was not kept |
|---|---|---|
| The ends of flows and of twigs share their room | Seed 6517 | The three tests still failed, and it only moves the bound. |
| Those ends may be as many as half the room for facts | Seed 6517, and the late join of 500 flows | Their zones crowd out what live flows need. Four cases of `TestAnEndlessKeyIsJudgedExactlyInBoundedSpace` got `limit` by event 2,731, and `TestAKeyAgesThroughThousandsOfGaps` passed its bound with 251 sources. |
| Every end is a port, and neither zones nor the facts of totals are bounded | 3,000 flows that never meet | The state has no bound. With the bound on facts left in, the test still failed. |
| Three live shares may fill their room | The three sets, and no other short test of the engine failed | With the shadow rules' room that is 48,000 old facts, and `maxWords` holds about 46,000. A fourth set would show the bug again. We did not run it at full size. |

## Checks

`TestNoCutFlipsAVerdict` holds random rules, histories and arrival orders to the oracle, with cuts after 1 to 12 events and tiny budgets. About one verdict in seven is `limit` there.
Over 40,000 further seeds, on drafts, flipped none. They found a source retired under an empty name when names were pieces, which made a repeat count twice, and a compaction of a cut that had been abandoned half made.
`TestCutsLimitNoEventThatHasItsFlowsPast` allows no trigger `limit`. One seed in seven of the simulator cuts after 2 to 4 events, and it finds both planted bugs of the cut within 20 such seeds.

## Cost

A cut is quadratic in the old facts, at 64 to a word, and comes once in 5,000 events. All figures are from a shared machine.

| case | result |
|---|---|
| `rove check`, three rules, a new source for each event: 1 million; 10 million | 9.3; 8.2 µs an event. 120; 537 MiB, which grows by the index of the rows |
| The same chain in `BenchmarkEndlessKey`; with seven sources | 7.1 µs and 410 kB; 5.0 µs and 110 kB |
| Both before a lone edge was kept without working out its past | 9.6; 6.5 µs |
| Both budgets full: 12,000 different ids and 14,000 open triggers | 49 µs an event, and 1.2 GB at the peak, while a cut's two tables [were square](bugs/the-tables-of-a-cut-are-square.md). |

# An event carries its age

**Problem.** An answer was judged by its [first arrival](first-arrivals.md) at any node. A retry may go elsewhere, so nodes had to tell each other of single events: letters to a shard's home and backup, vouchers for slow letters,
corrections of commits, refolds of answers that had been stored as late, and spare copies in case the refolding host died. Each was added for a race that the one before had left, and five known bugs were still open among them.
The promise was also the wrong one. A user means the time between two things that happened, and a trigger that lay 3 s in its sender gave its answer 3 s more.

**Invariant.** An answer counts only if it was emitted within `within` of its trigger's emit. Time that nobody has measured counts against the answer. Nodes tell each other of no single event.

`TestRandomFaultsPassNoLateAnswer` now has that meaning. Both events are emitted on their own, a fifth of them first lie up to 4 s in their senders, and the oracle reads only the world's clock and which voters run.
On the old code 34 of its 39 runs failed, with answers that passed up to 3 s late. With ages none of 1,300 fails.

## Options

| option | finding |
|---|---|
| Letters, as before | In 150 storms, 81 of 2,964 timely answers were `overdue`, and the latest timeout came 8.9 s late. |
| Ages, and no letters | 47 of 3,147, and 6.3 s. Chosen. |
| Ages that may reach back past an outage | 15 of 3,137, but 61 late answers passed. A sender's clock runs while cluster time stands still, which is why this was first rejected. One bound answers that: no stamp lies before `SteadySince`. |
| The same nodes, with senders that state no age | 481 of 3,106, and none passed. That is the price for old libraries and plain posts. |
| An `age` field on a JSON line | Not built. Unknown fields have always been ignored, so a user's own `age` would have backdated events. A post has one header. |

Those figures are from a prototype, which counted from the trigger's fold.

## Two times for an instance

The first idea was to let the deadline itself run from the trigger's stamp. A trigger that comes 10 s late would then time out at once, a moment before its timely answer comes from another sender's backlog.
So the timeout still runs from when the trigger is ready, and the instance keeps how much earlier its cutoff is. That takes 2 to 4 bytes, and none under 10 ms.
Format 5 has no such record, so there the deadline is the cutoff, which can only cost certainty.

This made [origins](deadlines-count-from-stored-arrivals.md) needless. They kept when each event of a trigger's past had been stored, so that a trigger which waited for a note got no more time. A waiting trigger now has its own stamp.
A bug went with them: a trigger that waited across `rove upgrade finalize` had no origins, took the time of its question, and timed out early.

## One time was not enough

A stamp began as an upper bound, which is the safe side for an answer. For a trigger it is the unsafe side, and a reader and two testers found four late passes within minutes.

| case | seen | now |
|---|---|---|
| Both events wait in their sender across a restart of all nodes, so both count from its end. | An answer passed 58 s late. | The trigger may be as old as its age, less the outage. |
| A body is larger than the socket's buffer, so its last byte arrives only when a paused node reads. | 1,500 of 1,500 passed 2.8 s late. | The age counts from the head's arrival. |
| `rove emit` was 16 reads ahead at most, which on a pipe is 16 lines. | 83 of 225 passed 2 s late. | It reads 16 MiB ahead. |
| The relay dated a row with no seal at first sight, and a sealed one before its commit. | Both passed 4 s late after a relay's outage. | It states the span. |

So an event has two bounds. To choose one by its type at the host would not do, since one event often answers one rule and triggers the next.

The outage's length comes from the wall clock, which each node saves beside cluster time. It is used only for triggers, and only up to the last time that this node saved, so a wrong wall clock does no more harm than the first version did.
At first it counted up to the outage's end. A node with an old disk then took two outages for one, and an answer passed 0.6 s late.
A node that has restarted since, or has a new disk, knows no length and takes 0. The random test's oracle used to excuse a trigger that an outage had found with its sender. It now holds that to its emit too,
with 0.5 s for each outage in place of 0.25 s, since one seed in 600 had two nodes 0.28 s apart on the outage's end. In return it no longer asks that such a pair be `satisfied`.
A second reader put the 0.25 s back, since nodes could allow for their difference. Of 1,333 seeds, one then failed, with an answer that passed 0.259 s late and no outage. Both are known issues,
and so is the timely pair that is now `overdue`: its two ages prove it timely without any wall clock.
Without the length, all events of an outage would be `overdue`. To compare the two ages directly needs no wall clock, but counts the outage, and the monitor would have to know which stamps lie on the same side of it.

The price is that a timely SQL answer is `overdue` if no relay ran for all of `within`. PostgreSQL's `track_commit_timestamp` would close the span, but it is off by default and was not built on.

## How far back an event holds

A retry must hold its key from its stamp, or the deadline fires when the first node's lease ends. But past 256 keys a watermark names shards, so a sender with an hour's backlog would hold every timeout until it had caught up.
An event therefore holds from at most 6 s before its arrival.

Leases used to be renewed for as long as refused events kept coming back. That made timeouts 11 s late after two refusals, and minutes late behind a backlog. It is gone, and with it the wait for a sender that pauses 3 s after each acknowledgement.

The guess that nothing need take its place was wrong. On five real nodes that shared one core with their load, three were down for 40 s under 1,850 events/s.
The last release marked no key in its one run, and without the renewal 93 and 284 keys got `missing_event`, since their causes were still in the clients' backlogs.
Ages show such a backlog directly: events keep coming that are over 6 s old. That now counts as an overload does, so it prolongs the pending timeout and never a `within`. Eight of eight finished runs then marked nothing.
A library that states no age is left with the marks.

## A clock that has stood still

The [old check](bugs/clock-that-stood-still.md) held the home's time against the grant's arrival, which is the least that a host can be behind. The invariant asks for the most.

| the home's time is held against | finding |
|---|---|
| the event's arrival | Every failover would count against the answers that it delays. |
| the first copy of the request | A home that pauses for 0.4 s makes a timely answer late. |
| the same, for the lesser of two tries | Chosen. A pause costs a round trip, and only a link that stays slow costs certainty. |

Two mistakes were made on the way. The first version moved every stamp that it had checked, and the random test found a trigger that had waited 5 s in a stall and gave its answer 5 s more. A stamp now moves only if it is an answer's, and only if that decides something.
A moved stamp also moved its hold, so the deadline fired while the answer was in its last commit.

Four tests asked that an answer count 5 to 30 ms before its cutoff, over links of 0.3 to 1.4 s. No system can give that and also refuse the late answer, as that entry proves. Their answers now come earlier by the link's excess over 0.25 s.

The home checks only monitors that have a deadline within a minute, and a timed instance or a waiting trigger. To check all others it would have to refuse every slow commit that has an answer, which is most of them in an overload.

A second reader found that the bound of `SteadySince` lets a late answer pass if its trigger is moved up too, and that the unchecked monitors are [no limit either](limits-of-any-such-system.md#a-reading-of-every-proposed-limit). Both are known issues.

## Clocks that differ, and answers that overtake

Both known issues of the last two sections had one root: a stamp was trusted where nobody had bounded its clock.

We printed every node's time in the failing seeds, which were 6 of 3,000 on one build and 2 of 4,000 on the next, up to 0.357 s late. We had blamed outages, but neither seed that we looked into had one between its events.
In one, a node had restarted behind a link of 150 ms, and stayed that far behind. In the other, the trigger's host was 150 ms ahead. The slack of 0.15 s came on top of each.

| option | finding |
|---|---|
| No slack at all | On paper it passes those seeds, but a link of 1 s would still pass an answer 1 s late. |
| Slack of 0.05 s, and stamps that move by all that a clock may be off past 0.05 s | Six tests of timely answers over links of 0.16 to 1.4 s failed. The home's check counted the same link again. |
| The same slack, and the greater of the two bounds, past 0.2 s | Chosen. It treats a slow link as before, and clocks that agree now leave 0.2 s unused. |

The bounds cost no message. The least lateness of the leader's recent pings is the most that a node is ahead, and that of its answers the most that it is behind, which the next ping tells it.
A process that has just been admitted has no bound until then.

The next 6,500 seeds showed a third cause four times, up to 1.2 s late. While there was no leader, only homes with a deadline saved the time often, so a power cut took back up to 2 s in which most voters had run. All nodes now save it then.
They also showed that pings which are held up for a second pass for a lead, so that bound ends at 0.25 s.
After that no late answer passed in 7,800 seeds. Four of them had an answer `overdue` that was timely by 0.5 to 0.6 s, each after leaps of clocks that added up to 0.45 s or more. The promise allows that, and the oracle does not.
One of 3,900 further seeds then passed an answer 0.9 s late. A node had run on through an outage, and kept a trigger with a stamp from its own time. A node that finds itself ahead now counts that against the triggers that it holds.
In 8,000 more, two passed an answer 0.6 and 0.7 s later than the oracle allows. In both, no node worked for that time, but the oracle counts a paused voter as running, even if it loses power before it wakes. The oracle [now allows for that](bugs/time-without-most-voters.md).
Five had a timely answer `overdue`, which we did not trace. Three of them had leaps.

For an answer that overtakes its trigger, the home's old state shows no cutoff. Three ways to find such commits were weighed on paper.

| option | finding |
|---|---|
| Doubt every slow commit with an answer | In an overload that is most of them. |
| The home loads the new state too | It misses a trigger and an answer in one commit. |
| The host says so in one bit | Chosen. Format 5 had a bit with a list behind it, so an empty list serves, and both releases read it. |

The bit is set for an answer whose past is not in the state, for one under `order: any`, and beside a trigger that was over a minute on its way.
A host that is its own home holds such an answer for up to 140 ms, and looks at each tick whether its trigger has come. So one in N of the answers under `order: any` waits that long, among N nodes.
In a simulated flood in which about half of the answers overtake, the check costs 2% of the capacity (1.42 against 1.39 ms an event, one run each).
To store a stamp that is 0.9 s too late would spare the wait, but would make timely answers `overdue`.

## What no stamp can mend

- **A node that has been cut off for over 6 s.** In one run it is dead, and the timeout is owed within 2 s. In another it has a timely answer. The others see the same in both, so the deadline fires (`TestATimelyAnswerCountsAtANodeThatHasLongBeenCutOff`).
- **A restart of all nodes.** A retry with an age of 63 s comes after an outage whose length no monotonic clock knows. In one run the outage took 60 s and the answer was in time. In another it took 63 s, and the answer was emitted 3 s later, as the cluster fell.
  Only wall clocks or a record on a disk could tell them apart, and a refusal writes none (`TestARefusedAnswerCountsThoughAllNodesRestart`).

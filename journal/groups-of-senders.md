# Groups of senders, and a steady limit

**Problem.** A minute at twice the capacity should carry 90% of it, with a bystander's p99 under 200 ms. It carried 58 to 75%.
We also found that the bystander's protection could fail for good. In four floods of five its p99 was 2.9 to 7.4 s, and after a node's death at a steady peak it was 4.8 and 9.1 s.

**Method.** As in [Bystanders](bystanders.md): five nodes on two cores, 1,000 clients with 80,000 live parcels, and a bystander of 50 processes with 1,000 events/s.
Filling the cluster takes up to 30 s, and the bystander must start after that, or it has seen no calm. Runs in which the filling was late are left out.

## Why the bystander drowned

The queue makes a sender pay up to 1,024 times for early events. That keeps a flood's senders abreast, but the prices are only relative.
One wait of 0.3 s made a bystander's process early and dear. It then fell behind, which made its fellows early, and nothing brought the prices back.
A simulated company of ten senders showed it beside another's peak: its p99 grew to 16 s. Its habit did not help, since the flood's senders had been steady too.

| option | finding |
|---|---|
| Every sender keeps a part of an equal share. | On paper. An equal share is 15 events/s, and the busiest process needs 68. |
| A fair queue of groups, with one of senders in each. | On paper. One large application beside 200 lone loaders would get a 201st. |
| A group goes first while none of its senders lags. | On paper. One stall would end that for good, as before. |
| A group goes first while it sends under half as much as the largest, up to half of all events. | Chosen (`host/groups.go`). Whether it goes first depends only on what it sends, so no wait can change that. It replaces habits. |

A host joins each batch's sources with those that its events follow. A flood's new senders look like small groups until their edges are seen, so senders that were steady in calm have half of the room to themselves.
We first looked for groups only in an overload. Finding them in calm too, with that reserve, cut the simulated p99 of a peak's first second from 1.8 to 1.0 s, and of a new flood's from 1.3 to 1.2 s.
In `TestASmallGroupOfSendersIsSparedAnothersPeak` the small company's p99 is 0.2 s, and 9.2 s with no group modest.

A dear sender gets one event a second, and needed about 40 to become cheap again. Its price now also falls with time. In a mild simulated overload that alone took the flood's p99 from 7.4 to 7.2 s, which may be noise.

## Habits took the room of modest groups

That test failed once a takeover moved only the appealed shard. We suspected that change, but it had only changed the luck: two random streams of four failed before it too, and three of eight with hardly any appeals.
All the senders of a peak were steady in calm, so their habits filled the half that goes first. For two seconds most of the small company's batches found no room, and it took five more to catch up.

| option | the small company's p99 | streams over 0.5 s |
|---|---|---|
| Habits and modest groups share the room, as before. | 0.23 to 2.2 s | 9 of 16 |
| Habits get only a quarter of all events. | 0.21 to 0.31 s, but a flood's new senders then leave a habit no room, and `TestASteadySenderGoesAheadOfAFloodsOnset` fails | 0 of 16 |
| Habits are counted apart, and get the room that modest groups leave. Chosen. | 0.19 to 0.47 s | 0 of 16 |

The large company's p99 was 7.7 to 8.8 s before, and is 7.6 to 8.7 s. These figures are all simulated.

## Where the capacity goes

One flood changed its limit every 3 s, so that a busy machine's noise hit all alike. A limit is what the host commits in some time, and a number of places more.

| limit | µs for an event | frames for an event | the bystander's p50, and p99 in its typical second, in ms |
|---|---|---|---|
| cut when commits pass 80 ms, as before | 88 | 0.27 | 68, 169 |
| 15 ms and 100 | 85 | 0.26 | 44, 121 |
| 25 ms and 150 | 78 | 0.20 | 73, 176 |
| the same, with rests of up to 6 ms between iterations in place of 2.5 | 82 | 0.19 | 67, 210 |
| in another run, 10 ms and 80 | 92 | 0.37 | |
| and 60 ms and 400 | 63 | 0.10 | |

- **It is all smaller batches.** The cores were idle for 3 to 8% at any limit. Refolds were under 1% of the events, and none was sent again.
  Of the 29 µs between the last two rows, 13 were system calls, with 4 for frames and 3 for syncs. The rest was spread over all functions, so we guess at cold caches.
- **A steady limit beats one that is cut.** Late commits come from hiccups, which a cut does not shorten. We chose 20 ms and 128 places, or what 30 ms commit if that is less.
- A host's weight first multiplied the time. Limits then swung between 300 and 770, so it now multiplies the places.
- Our first try of this was void: the old rule still grew the limit between ticks.

## Whole runs

Six clusters shared a machine with 32 cores, in three rounds, and each cell lists all runs. The capacity is 8 s at full speed with 20,000 parcels on a new cluster, and was 23,000 to 33,000 events/s.
The new code was a draft. It found groups only in an overload, had no reserve for steady senders, and let light ones pass the limit by only a quarter.

| | thousand events/s | share of the capacity | the bystander's p99, in ms |
|---|---|---|---|
| before | 19.4, 16.9, 18.9, 17.5, 24.1 | 74, 62, 70, 61, 75% | 7,397, 3,654, 2,910, 3,684, 183 |
| groups and the steady limit | 19.0, 19.5, 20.8, 21.4, 25.4 | 62, 68, 67, 70, 76% | 255, 236, 308, 238, 255 |
| the same with no bystander | 21.9, 25.4 | 96, 88% | |
| no overload: a minute at full speed on the flood's parcels | 23.7, 24.8 | 90, 82% | |

**Both aims are missed.** In the first two rounds, a flood beside a bystander carried 83% of the last row. The typical second's p99 was 131 to 165 ms, and that of the flood's first second 0.3 to 1.4 s.
A larger limit would buy the throughput with the bystander's delay. On 0.4 core a node we found none that gives both.

No bystander had a bad verdict. Those floods were stopped after their minute, so their own verdicts are unchecked. Another, of 30 s through HTTP, was drained, and none of its 297,086 verdicts was inconclusive or wrong.
Its bystander's p99 was 193 ms. Skimming refused bodies took 6% of its profile, and keeping their [arrivals](arrivals-at-the-home.md) about as much.

## A death at peak traffic

One of five nodes was killed at 33,000 events/s, which is ten times the usual rate. They shared three cores, so the peak nearly filled them. These are single runs, with every verdict right.

| p99, in s | before | now |
|---|---|---|
| of the peak's events in the second of the kill | 1.8 | 0.9 |
| of its worst second that we printed | 15.4 | 25.7 |
| of all its events | 14.5 | 18.7 |
| of the bystander | 4.8 | 0.29 |

The death itself is cheap. The repair begins 4 s later, and the cluster then carries 24,000 to 26,000 events/s, so a backlog grows.
The peak's own events now wait longer. That is at least partly the price of the bystander's short commits.

## Open

- Copies don't yield to a backlog, as above.
- A backlog is spread unevenly within its group. In that run an even one would have been about 11 s at most (computed).
- A bystander that follows the flood's events, or is followed by them, is in its group. One beside hundreds of unrelated senders gets an equal share. Habits had given both a head start of some seconds.
- A flood's onset caused 60 to 190 takeovers in seven runs of ten. We did not find out what they cost.

This supersedes the habits and the target of 80 ms in [Bystanders](bystanders.md).

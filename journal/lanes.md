# Lanes: a node uses several cores

## The problem

One goroutine did all of a node's work. On the same 20 cores, five nodes carried 190,000 events a second and used 5.4 cores, while twenty nodes carried 400,000.

A profile at full speed had no hot spot. Of 27 to 32 µs an event, about 55% was work on shards and monitors, 11% reading and validating events, 12% sockets and handing messages on, and 8 to 17% the collector.
So a loop that kept only the sockets could serve about five times as much, and one that also waited for the rest about 2.6 times as much on four cores.

## The design

A lane is an `env.Env`, a `host.Host`, a `shard.Set` and a cache of the store, for a hashed share of the shards. Those packages hardly changed.
The loop keeps all that is the node's: the control group, the router, feeds, notes, sinks, one outbox and one WAL.

- **Ownership passes, and there are almost no locks.** A lane belongs to the loop, except during a turn. Its inputs wait as mail. Its frames, records and results wait until the loop takes it back, and are handed over together.
- **Meetings.** At each tick, view, watermark message and checkpoint the loop waits for all turns. So the code that spans lanes is still sequential, and has no protocol of its own.
- **One checkpoint for all lanes.** We first meant to give each lane a position in the WAL and a hot file. That would have put the number of lanes in the format. Freezing all caches in one meeting needs no new format at all.
- **Spreading on demand.** The loop runs the turns itself until it works 80% of the time and the process uses 85% of a core. The lanes return if spreading does not bring the process over 1.5 cores, as on a machine with no core free.

Three things are shared under a mutex: the table of arrivals, the compiled rules, and the list of bulk messages. Memory that one key may need all of is a pool, of which a lane may take what the others leave.

## What was tried

Five nodes on 20 of 32 cores, Kestrel at full speed with 20,000 live parcels, all verdicts checked. Each row is one run of 4 s, in one sitting.
The host took CPU away during the rows with a star, so they show little. The trials are in the commit "Try forking and joining the lanes, waking them by futex, and other paces".

| design | lanes | events/s | µs an event |
|---|---|---|---|
| one lane | 1 | 194,000 | 26 |
| **turns that run while the loop goes on** | **4** | **338,000** | **33** |
| the same | 8 | 241,000* | 42 |
| the same, an iteration every 0.7 ms | 8 | 338,000 | 36 |
| the same, every 4 ms | 8 | 156,000 | 30 |
| fork and join in each iteration | 4 | 310,000 | 34 |
| the same | 8 | 312,000* | 33 |
| threads that wait in a futex and keep their processors | 4 | 337,000 | 36 |
| the same, an iteration every 0.7 ms | 4 | 351,000 | 33 |
| the same at the usual pace | 8 | 346,000* | 38 |
| and locked to their threads | 8 | 269,000* | 50 |

Forking and joining lost by only 8%, and sent 0.08 segments an event against 0.13. We had expected a larger gap. The free turns stay, since a long turn then holds up no other lane before the next tick, and the code differs by one line.
The futex gained nothing over a channel.

The first version had eight lanes and carried 274,000 to 286,000 events a second at 47 to 52 µs, against 184,000 to 202,000 at 26 to 29 for `bb9736ec`.

## The result

Three alternating runs of 5 s each on a quiet 32-core machine, Kestrel with 20,000 live parcels, default settings and all verdicts checked. The new build has other changes too. One old run at 33,000 was lost, since it was not populated by its start time.

| nodes on 20 of 32 cores | `bb9736ec` | with lanes and rests |
|---|---|---|
| 5 at full speed, thousand events/s | 190, 199, 196 | 334, 328, 322 |
| the same, µs an event; MiB a node | 27 to 29; 116 to 120 | 34 to 36; 170 to 174 |
| 20 at full speed, thousand events/s | 399, 440, 426 | 431, 419, 412 |
| the same, µs an event; MiB a node | 35 to 39; 96 to 98 | 35 to 36; 136 to 143 |
| 5 at 33,000 events/s, µs an event | 119, 116 | 81, 82, 79 |
| the same, p50; p99, ms | 3.0 to 3.3; 6.5 to 6.8 | 9.8 to 9.9; 15.8 to 16.3 |

The aims were three times, twice and half. All three were missed: 1.7 times, no gain, and 0.69. Twenty nodes have a core each, so lanes can give them nothing.

## What gives out next

The five nodes use 11 or 12 of their 20 cores. The load has three batches of about 800 events in flight for each node, and a batch ends with its slowest event. So at full speed it measures a latency: 550,000 events a second would need every batch done in 22 ms.

We stamped each operation on six cores. The median event took 9 ms in its node, and the last of a lane's part 13 ms. Two in three of those had asked for their monitor and committed once, and none that we looked at had waited for a timer.
A commit passes six turns and a sync, and each works through a whole lump of several hundred events before any of it goes on.

Shorter lumps ("Try short turns and small intakes, so that the stages of a batch overlap") and less pacing ("Try a shorter pace and no gathering for spread lanes") showed no gain on six busy cores.
Four runs gave 72,000 to 111,000 events a second without them, and 80,000 to 123,000 with short turns and small intakes. They deserve another try on a quiet machine.

## Small changes, each alone

| change | measured by | before | after |
|---|---|---|---|
| Sort attributes only if a name really repeats. Two of Kestrel's share a bit of the filter. | share of the profile | 3% | 0 |
| Keep wide objects on the stack, reuse the buffers of cut reads, and keep each message's reader off the heap. | garbage a second, at one node | 90 MB | 52 MB |
| The same. | collector and barriers | 13.6% | 8.3% |
| Lanes on the loop get their messages by mail, and not frame by frame. | µs at full speed; at 1,250 events/s | 29; 687 | 28; 710 |
| An idle lane skips nine ticks in ten. | millicores of an idle node among five | 35 | 21 |

The mail is within the noise, and stayed because it is less code. A node that collects several times a second also allows 36 MiB of garbage now, since each collection empties the pools and refilling them was half of the rest.

## What lanes cost

They are not free on one core, as we had hoped. Each has its own scratch memory, which is cold when its turn comes, and its own tick.
Side by side, four lanes on the loop took the same CPU as one at full speed, 14% more at 2,700 events a second and node, and 10 to 14% more at 250.
Eight took 79 µs against 69 at 6,600, and at first 61 millicores against 37 when idle. That is why the default stops at four up to 24 cores.

Our dozing ("Let a lane with nothing to do skip nine ticks in ten") was removed again, since `shard/doze.go` does the same more simply.
With that, side by side on a busy machine, an idle node among five took 27 millicores with four lanes, 26 with one and 37 at `bb9736ec`. At 250 events a second it took 711, 653 and 654 µs an event.

Ours shifted the moments of ticks, and so failed three scripts, which also failed without it under other random streams:
`TestBodyGetsFurtherWithEachTry` (5 streams of 8), `TestNodesThatReturnLongAfterARecoverBringNoExpiredVerdictBack` (4) and `TestACrashLeavesRoomForTheHopsOfLargeKeys` (1).
The second waits less than a sweep's period, and passes only if a tick falls between a jump of the clocks and the new home that follows.

## Wrong guesses

- Dividing every window of replication by the lanes starved a learner whose work lay in one lane: 124 of 500 verdicts came in time. Only the largest window is divided now.
- Each lane logged the end of the node's handover. Running all scripts with `-lanes 4` found both.
- We took full speed for a test of CPU, and would have paced the spread loop more. A pace of 4 ms halved the rate.

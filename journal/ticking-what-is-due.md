# Ticking what is due

## The problem

A node among five has about 1,000 logs and 200 homes, and each tick visited them all: 0.35 ms, 50 times a second. An idle node took only one tick in ten (`shard/doze.go`), but any write ended that for a second.
So five events a second cost 60 millicores, of which the visits were 37%, and at 250 a second they were 109 µs of each event.

## The invariant

**A seat rests only while ticking it would have no effect.** Some forty conditions decide that, so the danger is to forget one, now or later. With `Sizes.CheckResting`, each tick also ticks every resting log and seat and runs their chores.
The node stops if that sends, logs, reports or spends anything. Half of the simulator's random runs set it, and a planted bug shows that it works.

## The options

- **A heap of times.** It was the plan. Every timer of a home would have to report its changes to it.
- **A roll** wakes all seats every 2 s, and a seat stays awake if anything falls due before the next. That needs no time but the roll's, and costs about 0.2 millicores. **Chosen.**
- **Reminders every 2 s,** in place of 0.5 s. Their syncs are a quarter of a quiet node's. It was built, and failed four tests of old disks: a reminder is how a spare learns where the log begins, which later shows that the keepers' disks have gone back.
  A longer wait would widen that window from 1 s to 4. So the time stays, and all nodes now remind at the same cluster time, which lets a member sync once for all of them.

A home stays awake while a member is away or lacks a copy, and while its shard has a drop filter. Those cost what they did before.

## The figures

Five nodes on eight cores, with old and new taking turns three times. The host's other tenants disturbed the second and third turns, so the first is the fair one.

| | before | after |
|---|---|---|
| idle, millicores a node | 28, 38, 35 | 27, 26, 25 |
| five events a second, millicores | 60, 83, 75 | 40, 39, 38 |
| 250 a second, µs an event | 599, 922, 854 | 591, 529, 552 |
| full speed, µs an event | 29.5, 33.6, 35.4 | 27.5, 33.2, 36.9 |

The goal for an idle node was 5 millicores, and **that is missed.** The wrong guess was that shards made up its cost. They are now 2.5% of it. Heartbeats take a quarter, and waking 50 times a second for a tick takes most of the rest, with the runtime's monitor thread.

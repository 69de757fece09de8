# An idle node

## The problem

An idle node among five took 19 to 21 millicores, where the goal is 5. At 250 events a second, that is two fifths of each event's cost.
We counted what it did in a second, by the kernel's counts for each thread and by Go's execution trace.

| a second | | for |
|---|---|---|
| wake-ups of the loop | 165 | 50 ticks, 40 frames, and 75 that only keep Go from taking its processor |
| of Go's monitor thread | 100 | It sleeps only while no processor is held. |
| of other threads | 115 | 20 signs of life, 14 other timers, and 5 syncs. Each timer wakes two or three. |
| frames, each way | 63 | 40 for observers, 20 for the leader's pings and Raft's heartbeats, and 11 for readiness |

A wake-up costs about 25 µs on these virtual machines, so sleeping and waking were half of the CPU.

## Timers

The loop's tick now gives the sign of life and does the health round, since it is awake anyway. A timer of the kernel's gives the sign if the loop is late.
One of Go's would not do, because it wakes a thread at its old time even after it has been put off. The syncer waits for its rest in `ppoll`, and the slow timers fire together.
That took the wake-ups from 390 a second to 320.

## Dozing

**The invariant: a node dozes only while no deadline is near, and no answer that shows a failure is overdue.** It still listens, so an event is taken in at once.
Its ticks then fall on the multiples of 50 ms in cluster time. Heartbeats now fall on those of 100 ms, as reminders and the watermarks' rounds already did, so all nodes do all of that in one burst.
A dozing loop waits in Go's poller, on a timer of the kernel's, so the monitor thread can sleep. That had been [tried alone](wake-ups.md) and gained nothing, since each of 110 iterations then woke a second thread. Now there are 50.

| one run each, side by side on a busy machine | millicores | wake-ups a second |
|---|---|---|
| `12a2a419` | 18.4 | 389 |
| dozing | 9.4 | 147 |
| dozing, but the loop keeps its processor for 1 ms after a tick, for the answers | 10.5 | 176 |

In the simulator, the longest times to notice a kill, a power cut or the loss of the leader, and to fire a deadline, are within one tick of those among nodes that never doze (`TestNodesThatDozeNoticeFailuresAndDeadlinesNoLater`).

**Why not one tick in a heartbeat.** Several promises rest on a gap of 100 ms between ticks being a stall, and the watermarks' on one of 50. A longer sleep would hide a pause of its length. So the watermarks now count only a gap's excess over 50 ms, up to 60.

The new timing brought out two older bugs: [an heir's old word](bugs/an-heirs-old-word.md), and a suspended node that won an election and had all others start again. The second failed a script in 10 of 24 seeds, but not in the one that it used.

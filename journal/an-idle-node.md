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
One of Go's would not do, because it wakes a thread at its old time even after it has been put off. The syncer waits for its rest on a futex, and the slow timers fire together.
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

## The result

`15269c8c` already had the timers. It ran in turn with `28985a01` and its futex, on a machine with no other work. Each figure is the mean of five nodes. The loads are `bench/onemachine --warmup 14s --processes 50 --rate R client-10k` with `ROVE_SPOOL=off`, and ran side by side on cores of their own.

| | before | after | goal |
|---|---|---|---|
| idle, millicores | 16.6, 17.3, 17.7 | 8.6, 8.5, 8.3 | 5 |
| idle, wake-ups a second | 320, 319, 315 | 125, 127, 129 | |
| µs an event at 250/s a node | 212, 227, 223 | 225, 206, 221 | 157 |
| at 1,000/s | 72, 76, 80 | 77, 74, 73 | 84 |
| at 5,000/s | 34, 35, 38 | 37, 36, 35 | 23 |

**An idle node costs half as much, and a quiet one costs the same.** A node with events seems hardly to doze, though we did not count that.

Of what an idle node still takes, sleeping and waking are 35%, its 63 frames 25%, and the syncs of its clock 11%. Twenty ticks and ten bursts of frames, each with two threads at 25 µs, put the floor near 1.5 millicores before any work.
The next steps are to send a burst's frames to one peer in one write, to have fewer observers in a small cluster, and to vouch for no sync that holds only the clock.

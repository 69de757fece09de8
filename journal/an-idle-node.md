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

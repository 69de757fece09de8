# Migrating monitors against a collector

**Problem.** The design moves a monitor to its events. The usual design moves events to a fixed home for their key.
Migration is only worth its protocol if it wins something that can be measured. The aim was half the collector's
peer bytes on the Kestrel workload.

**Result.** Migration sends far fewer bytes once events are larger than about 330 B, and its bytes don't depend on
event size. It loses on bytes for small events, and on CPU and latency at every size that was tried.

## The baseline

`bench/collector` has rove's HTTP interface, trace log, transport, store and monitor. It acknowledges after two synced
disks and publishes after three, and a test with a stuck disk holds it to that. There are two ways to make the second copy:

- **copy-events**: the home passes raw events to its backup, which folds them too. This is what a replicated log does.
- **copy-states**: the home passes on only the changed end of the state, as rove does. This is the strongest collector
  that we could think of. Comparing with the first alone would flatter migration.

The collector has no failover, versions, epochs, timeouts, retention or resumable verdict streams, and its witness stores
only verdicts. So some of rove's extra cost below buys those things, not migration, and these runs don't separate the two.

## Figures

Commit 3f9602a, before any tuning. Five nodes and the load shared four cores of a virtual machine that was heavily
loaded by other work. One run of 4 or 5 s each, 20,000 live parcels, the binary stream, every verdict checked.
Bytes repeat to within a few percent. CPU and latency show only which way the difference goes.
`go run ./bench/collector` repeats the comparison, and `--rate 0` does so at full speed.

Peer bytes an event, at 33,000 events/s:

| event | run of scans | hops an event | rove | copy-events | copy-states | rove as a share of each |
|---|---|---|---|---|---|---|
| 200 B | 3 | 0.36 | 292 | 310 | 193 | 94%, **151%** |
| 600 B | 3 | 0.36 | 294 | 1,031 | 513 | 29%, 57% |
| 2 KB | 3 | 0.36 | 291 | 3,551 | 1,638 | 8%, 18% |
| 600 B | 1 | 0.53 | 339 | 1,056 | 539 | 32%, 63% |
| 600 B | 10 | 0.17 | 250 | 1,006 | 491 | 25%, 51% |
| 600 B | 50 | 0.04 | 220 | 984 | 472 | 22%, 47% |

Time to verdict at 33,000 events/s (p50 / p99, ms), and the nodes' CPU at full speed (µs an event):

| event | run | rove | copy-events | copy-states | CPU: rove | copy-events | copy-states |
|---|---|---|---|---|---|---|---|
| 200 B | 3 | 22 / 77 | 8 / 26 | 9 / 35 | 22.3 | 10.7 | 10.0 |
| 600 B | 3 | 16 / 84 | 10 / 46 | 11 / 36 | 23.4 | 15.3 | 11.4 |
| 2 KB | 3 | 23 / 56 | 20 / 93 | 9 / 29 | 25.3 | 23.3 | 14.3 |
| 600 B | 1 | 21 / 68 | 9 / 30 | 9 / 29 | | | |
| 600 B | 10 | 10 / 74 | 5 / 18 | 4 / 11 | | | |
| 600 B | 50 | 9 / 36 | 8 / 24 | 5 / 17 | 16.9 | 12.6 | 8.8 |

At 33,000 events/s all three used 60 to 80 µs an event, which says only that each filled the cores it had.

## Where migration loses

- **Latency.** A collector needs one message to the home before the copies are made. A hop first fetches the monitor, and
  then commits to the home. rove's median was the worst in every row.
- **CPU.** About twice that of copy-states. On loopback, moving 600 bytes costs less than a hop's messages and bookkeeping.
- **Small events.** The lines cross at about 330 B against copy-states, and just under 200 B against copy-events.
- **The aim of half the bytes** is met against copy-events (29%) and missed against copy-states (57%). It would take
  events of about 700 B.

What it wins is the network for large events, and that attributes which no rule compares never leave their machine.
With five nodes a fifth of a collector's events are already at home; with hundreds almost none are, so its first copy
would grow by a quarter. That is arithmetic, and was not measured.

## A wrong guess: long runs

Runs of 50 scans at one depot cut hops ninefold, and were expected to cut bytes nearly as much. They cut them by a
quarter. Scans come seconds apart, so each is still its own commit to home, backup and witness, and the commit is most of
the cost. Only when a run arrives together (`--scan-gap 1us`, measured at commit 789b2cc) is it folded into one commit:

| run | rove | copy-states |
|---|---|---|
| 3 | 246 | 514 |
| 10 | 132 | 484 |
| 50 | 56 | 459 |

So to send fewer bytes on the Kestrel workload, shrink the commit, not the hop.

## What failed

Some early copy-states runs died at once on a change that didn't fit the stored state. Numbering the rounds showed round 4
arriving before round 3: two nodes had dialled each other at the same moment, and the transport orders frames only within
one connection. The collector has no recovery, so it now connects from one end before it serves.

# Bugs that the checkers found

Seeds name runs of the commit that had the bug. Any change to the protocol or the simulator gives a seed another
run, so each bug in the shards now has a script in `internal/sim/regress_test.go`. None of them gave a wrong
`satisfied` or `violated`.

## In the shards and the core

| found by | what was wrong | fix |
|---|---|---|
| seeds 314, 3038 | Cluster time was saved only with the view. A power cut turned it back, and deadlines fired that much late. | Save it with the data. |
| seeds 2717, 3119 | A home commits without a record. A replay applied its last entries under the next epoch's role: it dropped their states, or refused to start. | Journal the commit index when a home's epoch ends. |
| seed 12822 | The last complete member came back empty, and comparing disks gave up, though a former member had everything. | Take a former member if no log anywhere is newer. |
| the audit, `overflow-filter` | A key that only a drop filter knew was shown as `inconclusive`, with no verdict. | A lookup gives the monitor the verdict that it is owed. |
| reading, then a script | A sweep sees only the tables. A monitor whose birth was still in the tail when a drop filter arrived stayed unmarked for up to an hour. | The sweep waits until the log so far is committed. |
| reading, then a script | A witness with no other node to work with gave states up on time, though it could publish nothing. Holders that returned were ignored. | It gives up only while some node answers it. |
| seed 4238 | A holder returned just after its states were given up. Only ended monitors were lost, so the log had not moved and its disk counted as complete. It had states that the other holder lacked, and one more failure would have lost them. | Giving up adds an entry, so that older logs no longer match. |
| reading, then a script | Retention ran from the last event. A verdict from a deadline later than `--retain` could expire in the next sweep, before anyone read it. | Retention runs from the last verdict too. |
| `bench/model` | Sweeps and copies were paced for small shards. | See `thousand-nodes.md`. |

Seed 4238 was one in 6,000, and no check of answers saw it. It took a check that compares the members' disks. We had
seen the case when reading, and guessed that a returning node always drops its data before it gets a seat again. In fact
rebalancing seats it in the very view that admits it. A narrow window remains, on paper: the holder must be given a seat
before the new entry is committed, which takes a further failure.

## In the control group

Its own seeded network found a founding that could wait for ever, and a simulator trace showed a deposed leader
that told nobody. See `restarted-voters.md` and `noticing-failures.md`.

## In the checkers

The first runs of the retention plot "lost" acknowledged events. The simulator had moved one clock forward and sent events
before the others had heard of it, so their monitors were born twenty minutes old. Cluster time follows the fastest clock, and a
real monotonic clock that leapt by a day would do the same.

The simulator first ran one input in each turn, while a real node gathers many. It also never reached a fold long enough to move
to the background. It now does both, and neither showed a bug.

## Planted bugs

| bug | first failing seed seen | the audit's scenario | broken promises there |
|---|---|---|---|
| no version check | 2 | `healthy` | 3 |
| acknowledging after one copy | 3 | `cut` | 5 |
| members acknowledge a deposed home | 11 | `pause`, with late views | 6 |
| a home goes on without silent members | 1 | `cut` | 6 |

**The audit first missed the third.** Our explanation: a real node that wakes reads the new view before it commits anything, so
the fence is never needed. The audit's faults hold back all of a node's frames or none, and can't delay the view alone. So the test
also patches a deposed node to take the news up 2 s late, which the protocol must allow. With that alone the audit passes, and with
the fence gone too it fails. The simulator needs no such help.

## Two more, after the simulator's last run

**Deadlines fired early after a pause.** The audit's `overflow-filter` scenario failed in two to five of six copies on three cores,
with `missing_event` before the timeout had passed. A node read its clock once, at the start of a turn. Our first fix read it again after
taking events in, and all six copies still failed. The real cause was cluster time: a node frozen in mid-turn woke, read a newer
heartbeat, took the whole pause for the lag of its own clock, and moved everyone's time forward by that much. The second fix read
the clock after each control frame too, which made three readings and still left out data frames and posted calls. Now the way
into the core reads it for each input (`core.Timed`). The simulator pauses nodes only between turns, so it could not see this.
`core/timed_test.go` freezes a node within one, and shows both harms with the old reading and neither with the new.

**A false violation after `rove recover`.** Found by reading. An event that resumes a client's earlier generation follows events
that it does not name. If their monitor had vanished with its shard, the new one took that past for empty. For `--retain` after a
recovery, such an event now marks its monitor.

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

## A survey of shards that were still moving

The audit's `lost-shard` failed once, with `state_lost` for a key that it had spared. The scenario looks up each key's members, destroys
three nodes, and spares the keys that keep a holder and lose fewer than three members. We suspected the new rules for bad disks. The test was wrong:
in a new cluster, shards are still moving to the nodes that joined last, so the lookups were out of date at the kill.

We logged every change of every shard, and started the last three nodes 1.5 to 2 s late. Then 6 of 12 runs failed. Each of the 11 keys that the failures named
was in a shard that had moved onto three victims, or had just them as its holders. In 20 runs, no spared shard was reset without three victims in one epoch.
Some got their third victim just after the kill, before its death was noticed. The first failure's logs don't show placements, so its cause is inferred.

The survey now waits until every shard has just its three keepers and no epoch changes for a second, and is repeated if one changes meanwhile.
The same 12 runs pass, and no shard changed between survey and kill. Watching the epochs alone would miss a slow copy, during which they stand still.
What a spared key must show is unchanged. These scenarios no longer strike in mid-move, which they did only by chance.

**`rove recover` can found the control group anew without need.** With four clusters on four cores, syncs stalled and leaders kept stepping down. The command
then failed after 2.9 s, as any change does. But in one run its node heard no leader for 1.5 s, and founded the group anew although all eight nodes had answered.
The simulator does the same with all disks stuck for 6 s. If one spare has died too, a shard that would have gone on is then reported lost,
and a second `rove recover` would mark its monitors. So the group is now left alone while most voters answer and are voting.

## The suite on starved cores

The whole suite ran at `6d11133` on 16 cores that it shared with an audit, at a load average of about 150. Three tests failed. We changed none of them, and they passed in the next run, on 32 cores with little else to do.

| test | what happened | our reading, not proved |
|---|---|---|
| `TestShortForms/overflow-frozen` | A node counted 1,501 drops where there were 765. | A client repeats its count if the stream breaks before the answer, and a node can't recognise the repeat. The manual says so, and `fd5eef8` does the same. The cure is a running total with the client's id, which needs a new frame. It is not built. |
| `TestShortForms/needed-node` | Twenty events got no answer in time after the cut had healed. | The control group went through 46 terms, so its voters were starved or their disks stalled. |
| `TestBodiesGet429WhileTheCoreIsBehind` | A body that the test holds back got 503. | The test took longer than a post may wait. |

The simulator's tests take about 1,000 CPU-seconds, which on two cores comes close to Go's default limit of ten minutes. The README's command now allows an hour.

# Deadlines fire below watermarks

**Problem.** A home combined nine bounds before it fired a deadline: a slack, one for slow commits, one for distance, a grace after each takeover or stall, reports of held keys, of refused events, of queues and of stalled shards, and a roll call.
Most guessed that silence meant no event, and each had been added for one bug. The promise took 16 figures to state. Five tests of timely answers were expected to fail.
The roll call asked all pairs, so it stopped at 32 nodes. A host with a queue told every home, which kept an overloaded machine late.

**Choice.** Each node states a time before which all its arrivals are committed, and names the exceptions. A deadline fires only below all of those. [Deadlines](../docs/internals/deadlines.md) describes it.
The condition is a comparison with a time for the shard and a look-up for the key, so deadlines can later come from an index by due time.

## How the watermarks meet

Only the last was built, besides a prototype of the first.

| option | finding |
|---|---|
| Every home asks every node | The prototype was small and passed 200 seeds, but it takes a million frames a round among 1,000 nodes. |
| The control group's leader collects them | 4,000 frames a second on one of 1,000 machines. And shards go on without that group, so their timeouts must too. |
| A fixed tree, as for changes of the view | A dead inner node silences its branch until the view changes, which it can't without the voters. |
| Gossip of each node's whole vector | It needs no tree, but takes ten steps among 1,000 nodes, and its bytes grow with all pairs. |
| √n rows whose carriers take turns, with no state in the carriers | Chosen. A dead carrier or a cut link costs only its turns. A result lists its nodes, and each home works out by itself who is unheard. |

Frames that wait for a round of their own, to share packets, would need no further slack. Their events are uncommitted, so the watermark waits for them.

A first thought was to let a late word join its receiver's next round. If all links are slower than the wait, it would then travel for ever. A carrier waits for up to 1.6 s instead, and rounds overlap.

## Figures

Five real nodes on two cores of a busy machine had 1,350 timeouts of 2 s in each run, and one fault after 3 s. Cells give the median and the greatest lateness in seconds, in single runs. No timely answer of 150 was `overdue` in any.

| | `bb9736ec` | watermarks |
|---|---|---|
| calm | 0.11, 0.14 | 0.13, 0.22 |
| SIGUSR1 and a start | 0.12, 3.1 | 0.14, 2.1 |
| SIGTERM and a start | 0.12, 5.0 | 0.13, 2.2 |
| a node is killed | 0.12, 2.4 | 0.16, 6.1 |
| the leader is killed | 0.12, 2.6 | 0.16, 6.1 |
| a node is cut off for 5 s | 1.37, 8.7 | 0.17, 5.3 |

So a death costs more than before: all timeouts wait 6 s for the silent node, where only its shards waited 2 s. That is what lets an answer survive a cut of its node, and late answers no longer gain from it.

On 34 real nodes, which shared four cores, timeouts were 0.33 s late at the median and 0.58 s at most, and 6.1 s after a kill.
Among 1,000 simulated nodes at 100,000 events/s, an event takes 4.86 frames in place of 4.82, and the median idle node sends 9 a second in place of 7.

On average a node sends four more frames a second, and up to 20 while deadlines are due in a small cluster. A fixed round of 0.5 s would have made calm timeouts up to 0.5 s later, and one of 0.1 s would cost an idle cluster five times as much.

## What failed

- **Words fed an overload.** The first form named up to 4,096 waiting events in every round. On the simulated links of `TestOverloadedClusterRunsAtItsCapacity`, a flood on five nodes no longer drained in a minute, and one on 80 took 695 bytes an event in place of 291.
  Words now shrink while any node's queue is 0.25 s old. That alone gave 316 and 329 bytes, but the committed events were then broadcast after the flood, and delayed others by 40 ms.
  Now only those that a result has named as waiting are withdrawn, and few shards are named. In eight seeds the flood takes 589 to 727 µs an event on five nodes, where it took 621 to 656, and 104 to 107 on 80, where it took 108 to 112.
  One of those seeds exceeds the test's limit by 1%.
- **Rounds fed a real overload too,** which the simulator could not show, since it charges nothing for that work. Five nodes and their load shared one core at 1,850 events/s, and three nodes were down for 40 s.
  The events of the load's last second then waited 63 to 178 s, where they had waited 5 to 9. Ten rounds a second each sorted out the keys of up to 65,000 refused events, in about a third of the nodes' time.
  "Keep rounds cheap while tens of thousands of events wait" gave 12 to 18 s. Spreading 1,024 events in place of 4,096 gave 6 s, in two runs that also noted each waiting event only once.
  That last saving was taken back. A node that dies just after a refusal has not spread it, so the others must have heard lately that the event was waiting. Two runs of the final code gave 6 and 14 s.
- **Leaving out keys that the general watermark covers** would have let their monitors expire, since expiry heeds only the exceptions. They are now left out only for want of room.
- **A hold from time 0 at each start** was dropped on paper. A fleet in which some node is always starting would never time out. A new process holds from when its disk was last alive, and a new disk holds nothing.
- **A test of a paused node failed by 7 ms,** and did so on the old code under another seed. The guess was that operations which had been parked took all places, and giving them a queue of their own changed nothing.
  The cause was in the limiter. A commit that was sent again to a new leader was answered in 2 ms, which became the quickest commit, so all others seemed late and the window was halved.
  With "Keep a new leader's quick answers out of the limiter", 16 runs took 87 to 93 ms, against 87 to 111.

## Open

A node fires at most about 50,000 deadlines a second, as before, so a million that fall due together on three nodes take over 5 s (computed).

This supersedes the fixes in [deadlines-run-while-rove-waits](bugs/deadlines-run-while-rove-waits.md), [deadlines-miss-some-held-events](bugs/deadlines-miss-some-held-events.md), [overdue-over-a-slow-link](bugs/overdue-over-a-slow-link.md),
[refusal-beside-a-cut](bugs/refusal-beside-a-cut-is-overdue.md), [refused-in-an-outage](bugs/refused-in-an-outage-is-overdue.md), [refused-by-a-lone-node](bugs/refused-by-a-lone-node-is-overdue.md) and [later-events-hold-a-deadline](bugs/later-events-hold-a-deadline.md).

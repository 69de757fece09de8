# What the control group no longer needed

We read `protocol/control` and its `state` and `roster` for what observers, watermarks and the move of rules and filters out of the view had left behind.
For `placement`, `consensus` and `slow.go` we went mostly by coverage. The simulator's short run covered 93.6% of all statements. The rest was nearly all errors, advice, operators' commands and readers of released data. A count of names found no function that nothing uses.

## Deleted

| what | why it could go |
|---|---|
| The message that told the leader of a broken connection, with its table and its tick | The leader waits for a node's observers anyway, and they see the same break. In a large cluster every node sent one. Among 100 simulated nodes, a killed one is down after 122 to 143 ms, as before. If the leader misses the break, it takes up to 188 ms, where it took 141. |
| The circular, and the form of a state for another line | Each was a list of changes with another field or two. |
| Three copies of declaring a restore, each with a flag of its own, and a number packed into a request's data | One function and one field do. |
| Counting a node that is down as distant for 2 s | That served deadlines, which now go by watermarks. |
| The adapter that each request without a version had for its callback | It is written once. |

The review also found [four voters after a leader leaves](bugs/four-voters-after-a-leader-leaves.md).

## Kept

| what | why |
|---|---|
| A third holder is up at its first answer | [Safety no longer needs it](pairs-ask-for-the-third.md). But verdicts wait from that answer on, and one that never answered steadily would hold them for good. |
| Couriers, beside pings through a third | A process with no view has no detours, and must also fetch the state and compare disks. |
| `Owing`, which starts the router's search for a detour | A ping through a third keeps a node up, but carries no Raft. |
| Lines, beside branches | A branch shows a fork, and a line says which side goes on. To merge them is a new design of restores. |
| Spacing large messages | Rules have left the saved view, but a put still carries its text through Raft. |
| `format1.go`, `inherited.go`, `withins.go`, `RanFormat2`, and the filters and event types in a change | Released disks have them, in states and in logs. |

## Three open bugs that we left

Nothing was built for these.

**A planned restart beside a silent voter.** We looked for a way past [the earlier argument](forked-histories.md#a-planned-restart-beside-a-silent-voter), and found none.
If the voter gives its vote up first, the two that remain need the silent one. If the survivor vouches for a clean stop, a later process may have committed with the silent voter before its disk went back.
To go on in a new era would turn one old disk into marks, where today it costs nothing.

**A distant leader.** Keys wait 1.9 s where 1.4 is allowed, which is two and a half round trips too many. To skip the pre-vote and the wait for a leader's first entry would save two at most, and the pre-vote is what keeps a voter that is cut off from deposing a leader.

**A freeze soon after stalls.** A node that has just stalled for 0.8 s three times looks the same, for the first second, whether it stalls again or has frozen. `TestANodeThatIsOnlyLateIsNotDeclaredDownAgainAndAgain` requires patience with the one, and the promise haste with the other.
Stalls that all nodes share could be left out of the count. That would pass the present test of the bug, and leave the bug for nodes that stall apart.

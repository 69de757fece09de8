# A node that returned after an outage made cluster time leap

**Found** by a tester of the core. Four of five nodes were killed, and the fifth ran on for 65 s or was frozen. When it came back to the running four, 100 of 100 triggers got
`overdue` or `missing_event` at once, and with a short retention 100 fresh violations were deleted. The project had recorded the same cause for a faulty clock (R6, [its own file](one-clock-leaps.md)).

**Cause.** Every control message moved its receiver's time forward, with no bound. The four went on from the time on their disks, and set deadlines by it, while the fifth had counted the outage.

**Fix** (`control/clock.go`). A difference of up to a second is settled as before. For a larger one the leader's time counts. A process that has no view yet simply takes it, also backwards.
One that has worked at the later time starts again, since all its timers count on time that never goes back. Going back takes a round trip, because a late message looks like a clock that is behind.
The opposite case needed care: all voters restart while other nodes work on. So a leader that has just started lets those answer, for up to 200 ms, and takes their time before its first change.

At first, a starting process that had heard a working node ignored all that were starting too. A seed of the control group's random test showed the flaw: after a restart of all, one late message of a dead process
left the new leader 1.3 s behind, and three nodes started again. Such a process now takes a step of up to 3.5 s.

**Not chosen.** The advice was to follow what most voters' clocks have reached. With one of three voters dead, the other two then have no way to agree. The leader gives the same answer
in the other cases: a node that ran on alone has an old log, and has to hear the others before it can be elected. Slowing a clock that is ahead would keep the node from serving for as long as the leap.

**Cost.** A node that was cut off while all the others restarted starts again once. A timeout could [still be up to a second early](late-starter-makes-timeouts-early.md).
If a shard committed while the voters were down, and all its members then stay away until the voters have started again, its monitors carry later times than the cluster's.
Their timeouts [were late](timeouts-late-after-time-went-back.md) by that much. A reset within that time [at first did not mark them](reset-misses-monitors-ahead-of-time.md).

**Test.** `TestANodeThatOutlivedTheOthersTakesTheirTime` has each of five nodes killed, frozen and cut off. All 15 cases gave early verdicts without the fix.
`TestRestartedVotersTakeTheTimeOfNodesThatWorkedOn` guards the opposite case. The tester's script now holds for a killed node, a frozen one, and a frozen one with the short retention.

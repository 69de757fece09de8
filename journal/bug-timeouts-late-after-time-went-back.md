# Timeouts were late after cluster time had gone back

**Found** by reading the code, during [the fix for leaping time](bug-returning-node-makes-time-leap.md).

**How it showed.** All five voters of twelve nodes die, and 30 s later the others take triggers with a timeout of 15 s. All then stop, and the voters start first. None of 132 timeouts had fired after 22 s.

**Cause.** The voters go on from the time on their disks, and those monitors have deadlines by a later one.

**Fix** (`shard/settle.go`). A home that finds a monitor with a deadline, and with a last commit over a second ahead of cluster time, moves all its deadlines back by that lead. It does so before any host builds on the state.

**A wrong guess.** We first thought that this would fire early the deadlines from before the outage. It doesn't: the shard was working until that commit, so each deadline keeps just the time that it had left then.

**Cost.** One more commit of the whole state for each such monitor. A lead of up to a second stays, since every power cut leaves a small one. At first that was 5 s, and a tester saw timeouts come 7 to 14 s late. Monitors with no deadline are left alone, so they expire later by the lead.

**Still open.** The time between a monitor's last commit and the stop of its shard is not counted, nor all of the voters' absence for an older monitor. `TestATimeoutCountsTheTimeThatItsShardWorkedWithoutTheVoters` is expected to fail.
No fix was tried. It needs each record to say by which run of the clock its deadlines were set, and a mistake there would fire timeouts early.

**Tests.** `TestATimeoutIsNotLateAfterAShortStopOfTheVoters` fails with the 5 s. `TestATimeoutThatBeganAfterTheVotersStoppedIsNotLate` wants the timeout neither early nor late, with and without a further event, and fails without the fix. `TestRewindMovesEveryDeadline` has each kind of deadline.
On the twelve nodes, none of 118 had fired after 8 s, and all after 22 s.

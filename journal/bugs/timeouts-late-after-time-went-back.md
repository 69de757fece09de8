# Timeouts were late after cluster time had gone back

**Found** by reading the code, during [the fix for leaping time](returning-node-makes-time-leap.md).

**How it showed.** All five voters of twelve nodes die, and 30 s later the others take triggers with a timeout of 15 s. All then stop, and the voters start first. None of 132 timeouts had fired after 22 s.

**Cause.** The voters go on from the time on their disks, and those monitors have deadlines by a later one.

**Fix** (`shard/lead.go`). A home that finds a monitor with a deadline, and with a last commit over a second ahead of cluster time, moves all its deadlines back by that lead. It does so before any host builds on the state.

**A wrong guess.** We first thought that this would fire early the deadlines from before the outage. It doesn't: the shard was working until that commit, so each deadline keeps just the time that it had left then.

**Cost.** One more commit of the whole state for each such monitor. A lead of up to a second stays, since every power cut leaves a small one. At first that was 5 s, and a tester saw timeouts come 7 to 14 s late. Monitors with no deadline are left alone, so they expire later by the lead.

**Tests.** `TestATimeoutIsNotLateAfterAShortStopOfTheVoters` fails with the 5 s. `TestATimeoutThatBeganAfterTheVotersStoppedIsNotLate` wants the timeout neither early nor late, with and without a further event, and fails without the fix. `TestRewindMovesEveryDeadline` has each kind of deadline.
On the twelve nodes, none of 118 had fired after 8 s, and all after 22 s.

## The time after a monitor's last commit

That fix did not count the time between a monitor's last commit and the stop of its shard, nor any of the voters' absence for an older monitor.
Among 14 real nodes, shards served for 20 s without the voters, and timeouts of 40 s then came 40 s after the restart.

**Fix** (`shard/lead.go`). A home that hears no leader proposes an entry twice a second. If one commits promptly, the next puts its time and term in the shard's catalog.
A home of a later term that finds this time ahead of its own moves back every deadline from that term or before. For that, a monitor with a deadline now has a term in its header.
The same run then had its timeouts after 24.4 to 24.9 s, of which 3 s passed before the other nodes started.

**Rejected.** The clock on a node's own disk would have been simpler. But a node that outlives its fellows serves nobody, and counting that time would fire timeouts early, as would an entry that is only proposed.

**Cost.** A few bytes in the header of each monitor with a deadline, within format 3. Two small entries a second in each shard while there is no leader.
About a second before the stop is not counted, as in any power cut.

**Tests.** `TestATimeoutCountsTheTimeThatItsShardWorkedWithoutTheVoters` fails without the entries. `TestATimeoutDoesNotCountTheTimeThatItsHomeWasAlone` fails if they need no proof,
and `TestTheTimeWithoutTheVotersCountsOnceAndNotForLaterTimeouts` if the header's term is ignored.

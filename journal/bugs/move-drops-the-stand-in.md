# A move dropped the member that had stood in for a dead holder

**Found** by a tester with recorded runs. On seven nodes a home was killed, each of its keys then had a hop acknowledged, and the backup lost its disk. Up to 11 of 77 keys got `state_lost`, in about one round of twenty. The tester had no cause.

**How we found the cause.** Our first guess, from reading, was that a takeover's first entries went to the spare as changes and not whole. A build that printed each append, trim and drop showed that they went whole.
But 80 ms later the spare lost its seat in a routine move, and dropped its log. The control group had planned that from a view in which the dead home was still whole. The window is widest when the dead node was the control group's leader.

**The same mistake elsewhere.** Every removal or demotion trusted the view's "fully copied", which is always a little old. With removed members kept, 12 of 200 simulated runs still lost keys, where 18 had.
In those the second copy was the outgoing holder's, which emptied its tables on becoming a spare. That is the usual move among five nodes.

**Fix.** Only the new epoch's leader can know that the keepers have all earlier commits, so both now wait for its word.

- Whoever loses a seat becomes a former member, which keeps its data and is asked in a state recovery. The list is cleared by a new report, `Whole`, and no longer by the view. A leaving node waits for that too.
- A holder that is given a lesser role keeps its states until the log is trimmed past the leader's first entry.

**Weighed and left.** Logging those states again in the new epoch leaves a window before that commits, and can be much work. Asking the leader before the move gives an answer that is old by the time of the move.

**Why the simulator missed it.** Its check of the disks counts a keeper that is behind as a copy while another disk keeps the entries that it lacks. That is so only if the keeper comes back.

**Cost.** Each step of a move takes one more report, up to 0.15 s, and a lagging keeper that was replaced becomes a spare that much later.

**Test.** `TestRandomFaultsDuringMoves` failed as above without the fix and with its first half, and passed 1,000 seeds with both. The tester's script failed within six rounds in six of our ten runs before the fix, and held for 166 rounds after it.
The stand-ins for a leader in the tests of placement, of the control group and of the log now send the new report, and three rows of `TestRepair` list a former member.

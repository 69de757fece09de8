# The log was kept without end for a copy that had no room

**Found** by a tester of the store. A new disk was too small for all its copies, and events went on. Of 2,000 sessions with a retention of 2 s, up to 530 were in a healthy node's files 45 s after their expiry, and in the end the log filled the small disk.

**Cause.** [Nothing is trimmed](log-trimmed-during-a-copy.md) until two holders and a third keeper have whole tables. The bounds on that applied only to a member that lags or is down, and this one kept up.

**Fix.** No log is kept for a copy that has no room, and no copy of anything is lost by that:

- A keeper's partial tables have every entry that it has applied. That lacked only the entries from its time as a spare, which it now applies when it is promoted. So it counts as the third keeper once its disk is packed.
- Partial tables are no second copy of a state. So a holder that waits for room changes roles with the witness, if no other node can take its seat.

The first plan was to trim once the log might hold expired data. That would have left some published verdicts on two disks, and does nothing for a holder.

At first any witness that could take a copy did so. On three real nodes a new disk that was packed for a moment then brought another from 0.70 to 0.87. Now the witness must have ample room. If it has not, the shard takes no events anyway.

**Cost.** The witness's disk takes the states of those shards.

**Tests.** `TestNoLogIsKeptForACopyThatHasNoRoom`, in which the simulator's ledger checks each trim, and `TestASpareThatIsPromotedPutsItsLogsVerdictsInItsTablesBeforeItTrims`.

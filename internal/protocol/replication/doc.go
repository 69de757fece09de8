// Package replication keeps each shard's log on the shard's members. It does no I/O, and an entry is only bytes to it.
//
// It is Multi-Paxos with Raft's log matching, under a view that names the members. An entry is committed once
// three members have synced it, so no single machine holds a commit up. Either holder may lead: it raises the
// ballot, gathers promises, takes the best log among them, and goes on. docs/internals/protocol.md
// explains the protocol.
//
// A Node has one Group for each shard. Its caller uses both from one goroutine, and has these duties:
//
//   - At the start, call Load and Replay before anything else, and SetSelf before the first Configure.
//   - Give each Group every new placement of its shard, with Configure. Keep back the messages of a later epoch until then.
//   - Call Apply after a run of Receive or Synced, and Flush at the end of each iteration.
//   - Call Post after any of the calls that send or log, before the frames leave and the disk's sync begins.
//   - Begin an iteration no later than Due, and call Tick about every 20 ms.
//   - Call Save before each checkpoint.
//   - Call Group.Record before logging any change to the tables that depends on how far they are applied.
//
// Messages may be lost, repeated or reordered. A broken invariant panics.
//
// A leader that steps down goes on counting the answers to its entries in flight, so the log commits even while the lead
// changes faster than disks sync.
//
// # Invariants
//
// Together these make every committed entry part of every later leader's log. Each is followed by what would happen
// without it, and by the scripts and tests that hold it. A needs_ script fails if its rule is broken.
//
//  1. Nothing is acknowledged or published before a quorum has synced it.
//     Otherwise two failures would lose a verdict (needs_three_disks, needs_sync, TestRepeatAndConflictWaitForThreeDisks).
//  2. Two of that quorum can rebuild the state.
//     Otherwise one failure would lose a monitor (needs_two_copies, needs_whole_states, TestSpareGetsWholeStates,
//     TestLargeHopWaitsForASecondHolder).
//  3. A leader counts only answers in its own ballot, for its first entry or a later one.
//     Otherwise it would commit an entry that a log with a later ballot can still replace (needs_own_ballot,
//     needs_ack_of_ballot).
//  4. No two members use one ballot.
//     Otherwise an index and a ballot would name two entries (needs_distinct_ballots).
//  5. A member refuses ballots before its promise.
//     Otherwise a deposed leader would go on committing (needs_promise_kept).
//  6. A member takes entries only after one that matches in index and ballot.
//     Otherwise logs that end alike could differ further back (needs_log_matching).
//  7. A winner has sealed the present epoch and every past one.
//     Otherwise a quorum that it has not heard from could have committed (needs_enough_promises, needs_past_sealed,
//     TestPromiseReportsUnsyncedEntries).
//  8. The best log has the latest ballot, and only then the greatest length.
//     Otherwise a long uncommitted tail would replace a commit (needs_latest_ballot).
//  9. Past epochs are cleared only once a quorum of the present one has the whole log.
//     Otherwise the next winner would not ask those who have it (needs_start_on_quorum, needs_report_of_epoch).
//  10. A new process refuses all epochs before its start.
//     Otherwise it would break a promise that it has forgotten (needs_restart_fenced).
//  11. A restarted acceptor's promise may hide a commit.
//     Otherwise one old disk would lose it (needs_restart_doubted, TestPowerCutWaitsForEveryDiskThatMayHaveACommit,
//     TestThreeDisksLostInTurnWaitForAnOperator).
//  12. No entry is dropped until every keeper has synced it.
//     Otherwise a keeper would need a copy after any absence, and could not take over (needs_every_keeper, needs_away_keeper).
//  13. No trim, clear or drop leaves a state on under two disks, or a verdict on under three.
//     Otherwise one failure during a copy would lose it (TestHopsWithoutTheBackupOutliveTheHome,
//     TestHolderThatReturnsDuringItsReplacementSavesTheShard, TestRandomFaultsDuringSlowCopies).
//  14. A checkpoint and the records after it give back the log that was synced.
//     Otherwise a restart would bring back a dropped log, or list pages that are gone (drop_is_saved, trim_is_saved).
//  15. Whoever answers for an entry knows of the version of the rules that it was proposed under.
//     Otherwise a new leader could start monitors under rules that were replaced (watermark_survives_loss,
//     TestBackupWithAnOldViewAllowsNoBirthUnderOldRules).
//  16. A copy is used only once it has every row and every applied entry.
//     Otherwise it would undo a commit (TestLateCopyUndoesNoCommit, TestRandomCrashesAtEachStageOfACopy).
//  17. A member deletes no copy until three other keepers have whole ones, or it has a whole newer one.
//     Otherwise a node's return would leave verdicts on two disks (needs_old_copy,
//     TestVerdictsOutliveTwoMachinesWhileTheThirdIsCopiedTo).
//  18. Two holders go on alone only when neither hears the third.
//     Otherwise one cut link would leave verdicts on two disks (TestAHolderThatOneOtherHearsStaysUp,
//     TestTwoStopPublishingAloneOnceEitherHearsTheThird).
//  19. A round means exactly its parts, in order, and each is answered only once the record that has it is synced.
//     Otherwise one shard's entries would vouch for another's (needs_every_part, needs_ballot_of_part, needs_round_synced,
//     needs_answer_to_wait, needs_record_order).
//  20. No quorum is within one of the zones that SetZones names.
//     Otherwise that zone's loss would take a verdict (TestOneZoneCommitsNothingByItself, TestZonesThatAreCutOffInTurnLoseNothing).
//
// The scripts are in testdata, and write 4.2b for the ballot of epoch 4, round 2 and the second member.
package replication

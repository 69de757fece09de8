# Porting the scripts to the quorum protocol

The simulator's scripts were written for a commit on all three members, a member that is replaced at once, and a
witness that fetches states from any holder that returns. When those premises went, some scripts failed, and others
went on passing without reaching what they were written for. This lists every script that changed, so that the
changes can be checked. No limit was raised.

## Replaced

| script | why it no longer held | what stands for it |
|---|---|---|
| `TestRepeatAndConflictWaitForEveryMember` | One stuck disk no longer holds a commit up. | `TestRepeatAndConflictWaitForThreeDisks` has the same checks for all ten ways to stick three of five disks. `TestNoSingleMemberHoldsUpAVerdict` is the converse. |
| `TestWitnessAheadLosesItsTail` | A new leader adopts the best log, so an unacknowledged entry may survive. | `TestWitnessAheadKeepsOrLosesItsTail` forces each outcome, and checks the verdicts and the copies in both. |
| `TestDeposedHomeAnswersNothing` | The old home was redirected, and as a host got a true acknowledgement from the new one. | It now gets no message but acknowledgements of entries, and must still answer nothing. `TestOvertakenHomeAnswersNothing` does the same with no change of view. Two planted bugs show that the first reaches the fence. |
| `TestFormerMemberStandsInForAnEmptyDisk` | Keepers stay seated until a quorum has taken up the log without them. | `TestAbsentKeepersStandInForAnEmptyDisk` has the same faults and the same result. `TestFormerKeepersNameTheKeysOfALostShard` adds the case in which they were replaced: that needs an operator, and the key is then marked. |
| `TestHolderInReachIsAwaitedHoweverSlow` | The behaviour was given up on purpose: a holder that sent no state put the marks off for ever. | `TestHolderInReachThatSendsNoStateCountsAsGone` requires the opposite, marks within 15 s of the timeout. The scripts for slow holders that do send states are unchanged. |
| `TestLateHolderKeepsNoStateThatWasWrittenOff` | It took every key of the shard for lost. A spare's log now sometimes has a whole state, which the repair rightly uses. | It reads which states were written off, and requires that each stays lost. Returning holders lose their tables as spares, so it no longer reaches the check of origins. `TestSeatedHolderKeepsNoStateThatWasWrittenOff` does, as a planted bug shows. |

## Given their premise back

The checks and limits of these are as they were.

| scripts | what changed |
|---|---|
| Those of `donors_test.go` that use `loseHolders` or `switchHoldersOff`, `TestReturningHoldersAreNotFloodedWithQuestions` and `TestARepairWaitsForAPieceThatEqualsAnother` | A holder that returns with a whole log now leads, and nobody fetches states. So most of these passed without a repair. The holders now return with all their states and a log too old to catch up. `TestLeaderThatKeepsCrashingCountsAsGone`, `TestHolderThatCannotLeadDelaysNoMark` and `TestHoldersThatServedAgainGetAnotherTimeout` cover holders with whole logs. |
| `TestLateCopyUndoesNoCommit`, `TestALargeKeyIsCopiedInFewRoundTrips`, `TestALargeKeysCopyToASlowNodeLetsSmallKeysPass`, `TestNoEntryNeedsSendingAgainWhileANewHolderIsFilled`, `TestReplayKeepsAFormerHomesLastState` | They wait until the node is replaced, where they had waited a fixed time. The 5 s for copying a large key count from then. |
| `TestSeatlessNodeWithAStuckDiskGetsNoSeat`, `TestNodeThatKeepsStallingGetsNoSeat` | A seat means a keeper's. Such a node may be a spare, which is sent no copy and which no commit needs. |
| `TestLastingStallDelaysNoHealthyKey` | A dead node stalls nothing now. The same shards are stalled by dropping their members' answers. |
| `TestKeysOfAPausedNodeFillNoWindow` | Among five nodes every shard has a member on the paused one. Among eight, five in eight do, where three in five did. The script is easier than it was in one way, since fewer keys stall. |
| `TestAFetchHasSeveralQuestionsInFlight` | It counts the host's bytes from the start of the fetch. That node is a spare too, and had been sent entries before. |

With five nodes, `TestKeysOfAPausedNodeFillNoWindow` showed a cost of the design. Keys whose shards had the paused node
only as a spare waited up to 120 ms where a commit takes 62, because dropping a spare begins an epoch.
That is [since shortened](commits-across-an-epoch.md), and the script runs on five nodes again.

`TestLargeStateTravelsAsASuffix` is unchanged. The planted bug in `TestARepairWaitsForAPieceThatEqualsAnother` is new,
and shows that the script reaches the comparison of keys again.

## Planted bugs

`bundle-answered-whole` went with the bundles, and `answer-counts-for-all-sent` is its like. `former-members-ignored`
went with the comparison of disks, and `empty-disk-is-an-answer` is its like. `one-copy`, `no-fencing`,
`home-goes-on-alone`, `commit-index-not-journaled` and `late-holder-matches` were moved to the new code.

Three new scripts at first passed with their bug planted, and were mended: the spare still had the earlier state in
its log, placement promoted a spare and not the witness, and a third "found" its bug only through an unrelated failing seed.

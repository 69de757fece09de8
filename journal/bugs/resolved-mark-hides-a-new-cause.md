# A resolved `*` hid a later loss

**Found by** a tester of backups (backups-3). Twenty keys had a `*` for a conflict, which an operator resolved. A restore then took an event from each, and they were delivered twice with no open verdict. After one restore had been tidied up, every key was in that state.

**Cause.** A key has one `*`, and a further cause changed nothing that anyone could see. A monitor that had been marked for a lost state was not even visited after the next reset.

**Fix.** A monitor gives its `*` again for each new cause. Its home drops that repeat, and reopens the verdict if it is resolved. Drop filters do so in their walks. A returning disk no longer hands over the resolution of a `*`, since the reset came after it. `rove forward` searches for reopened verdicts, and delivers them again. See [the decision](../reopening-a-mark.md).

**Cost.** It needs format 7. A commit with a new cause on a marked key reads the key's verdicts back to the mark, which a home remembers if they are many. Each restore writes every marked monitor again. A key that was marked by two resets before the upgrade has its resolved mark opened once more.

**Test.** `TestEachCauseAfterAResolutionLeavesAnOpenMark`, `TestASecondRestoreReopensTheMarksOfTheFirst` and `TestADropReopensAMarkThoughItsHomeFailsBeforeTheWalk` each failed with their part of the fix taken out. The forwarder has `TestTheAlertOfAReopenedMarkFiresAgainUntilItIsResolved` and `TestAWebhookGetsEachReopeningOnce`.

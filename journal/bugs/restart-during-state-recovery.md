# A restart during a state recovery stopped the shard until an operator acted

**Found** by a tester of the core. Both holders of some shards were lost. While those waited for their states, a third member restarted with its whole disk. The marks never came, and the shards asked for `rove recover`.
An announced restart of a spare did it too.

**Cause.** The past epochs stay in the view for the whole recovery, since nobody leads. A restart marks its node in them, and two silent acceptors with one disk that may be old could hide a commit.
The cluster granted the announced restart because it looked only at keepers.

**Fix.** An announced restart now waits while the node is an acceptor of a shard that has past epochs.
For a crash, the elected witness reports where its log ends, and the view keeps that as the shard's seal. A later election whose best log reaches the seal has all commits of the sealed epochs. One whose log does not weighs them as before.
A sealed epoch that comes to stand for a later one with the same acceptors is no longer sealed. A restore or a reset ends the seal, and so does a control group that is founded anew.

**Rejected on paper.** The witness could lead without its states, and so clear the past epochs. That changes what it may commit, and which origin its followers get.

**Cost.** A spare's announced restart waits for the recovery, and turns into a handover after a minute. The view has one more field for each shard, which `160ee38` would ignore.
A witness that restarts waits a whole `--pending-timeout` again.

**What no fix can do.** A third crash before the seal is stored needs a holder or an operator. The last commit may be on just the two silent disks and the restarted one.
A run in which that disk went back leaves the same disks and processes in reach as one in which the commit never happened. To go on would, in the first, withdraw a published verdict, although the holders may only be cut off.
`TestThirdCrashBeforeAStateRecoveryWaitsForAHolder` plays a whole disk and an old one, and both get the verdict back from a holder. We tried no fix in code.

**Tests.** `TestAnAnnouncedRestartWaitsForAStateRecovery` could not read the verdicts without the first fix. `TestRestartsDuringAStateRecoveryNeedNoOperator` could not in 8 of its 10 cases when elections ignored the seal.
`TestOldDiskDuringAStateRecoveryIsNotTrusted` got a 404 for an acknowledged key when they trusted it with any log. `TestSealCoversNoLaterCommit` checks the planner.
The script holds with announced restarts, and with a crash among five and nine nodes, where the mark came 28 s after the loss.

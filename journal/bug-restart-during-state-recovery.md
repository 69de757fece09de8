# A restart during a state recovery stops the shard until an operator acts

**Found** by a tester of the core. Both holders of some shards were lost. While those waited for their states, a third member restarted with its whole disk. The marks never came, and the shards asked for `rove recover`.
An announced restart of a spare did it too.

**Cause.** The past epochs stay in the view for the whole recovery, since nobody leads. A restart marks its node in them, and two silent acceptors with one disk that may be old could hide a commit.
The cluster granted the announced restart because it looked only at keepers.

**Fix.** An announced restart now waits while the node is an acceptor of a shard that has past epochs. **A crash in that time is still open.** No fix was tried, for lack of time.
A likely one is for the elected witness to report the position of its log, and for a later election to count the earlier epochs as covered once some promise reaches that position.

**Cost.** A spare's restart waits for the recovery, and turns into a handover after a minute.

**Test.** `TestAnAnnouncedRestartWaitsForAStateRecovery` could not read the verdicts without the fix. `TestACrashDuringAStateRecoveryNeedsNoOperator` shows what is open.
The script with announced restarts now holds.

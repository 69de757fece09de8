# `rove recover` left shards waiting for lost holders

**Found** by a tester of the core. With three of five disks lost, 3 to 7 of 16 shards stayed out of service after `rove recover`, and the status said "Handing over".

**Cause.** The best disk of each was a witness's. It began a state recovery, and waited the whole `--pending-timeout`, five minutes by default, for the holders that the operator had just given up. With a timeout of 8 s, three of three runs ended.
The first guess, a home that never ends its own handover, was wrong. The status only counts every log that has no entry since the reset.

**Fix.** The view notes the operator's word until the shard has a leader, and the witness then waits only for the machines that answer. It begins with format 5.
Skipping the wait after every reset passed the simulator's tests of resets too. It was dropped, since a shard is also reset with nobody's word, and would then give up states that are only away.

**Cost.** A holder that returns within the timeout after a recover is no longer waited for.

**Test.** `TestARecoveredWitnessDoesNotWaitForLostHolders`.
Before format 5 the wait remains, and `TestARecoveredWitnessDoesNotWaitForLostHoldersBeforeFinalize` is its expected failure.

# Only reading an old key's tokens marks it `expired`

**Found by** a tester of the clients. `160ee38` has it too. **It is open.**

**How it showed.** Three services had stored tokens of one parcel with their rows. After the parcel had ended and expired, a history page absorbed all three, and the key got `*` `expired`. The program had emitted nothing.

**Cause.** The joined clock passed 128 bytes, so the middleware emitted a silent `rove.join` for its answer. A home gives an expired key its mark at the first request for it, in `revive`, before anyone has looked at the event.

**Ways that were worked out, and not built.**

- Revive the key with no verdict, and publish the mark at the first event that is no join. The record needs a stored state for "revived, but not yet reported", and all eight bits of its flags are taken.
  The join also waits for events that are gone, and so marks the monitor by itself, unpublished. A later real event would then pass with no mark at all, which is worse than this bug.
- Have the host say that it holds only joins, and acknowledge those with no write. The host would then keep a version that no home has, and delegations, leases and repeats all rest on that never happening.

Both change the path of every commit, to spare an alert that is needless but not wrong. The client can't leave the join out, since it does not know that the key has expired.

**An attempt that was built.** The first way needs no stored flag after all, since a revived record with no verdict shows that state. The home published the mark at the first commit with an event that is no join, which it told by the hash of a type that each commit has.

| form | finding in the simulator |
|---|---|
| No revival publishes the mark. | The join gave no verdict. But a look-up of an expired key with a drop, and a handover of a tombstone, both lost their marks. |
| Only a revival in `current` is quiet, and the host names its last event that is no join. | Those two passed, but the key that was only read got its mark again. |
| A later commit with no event is quiet too. | The join gave no verdict, and 44 tests of expiry passed. Two new cases got no verdict where one is owed: a drop on a key that a join has revived, and an event whose type has the join's hash. |

Both cases get their mark without the change, so it was undone. A real fix needs a bit in the commit, which older hosts do not send, and every reader of the flag `Marked` must learn that the mark may be unpublished. That is possible, and was not built.

**Test.** `TestASilentJoinMarksNoExpiredKey` is expected to fail.

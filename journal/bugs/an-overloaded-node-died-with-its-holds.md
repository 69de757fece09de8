# A node that restarted in an overload caused missing events

**Found** by the author of [the letters](../arrivals-at-the-home.md), and later shown in the simulator. A node refused an event in an overload and restarted. The retry came 5 s later, and its follower had `missing_event` by then.

**Cause.** An overload sends no letters for events that are no answers. A node that stays dead holds all keys for 6 s, but its new process held them for only 2 s.

**Fix.** A node that sees another start again within 6 s of an overload holds all keys for 6 s. No message changes.

**Cost.** Timeouts can be 6 s late after such a restart, even a planned one. The hold names no event, so restarts in a row can't make it longer.

**Test.** `TestARefusedCauseIsNotMissingIfItsOverloadedNodeDies`.

## The hold came a round too late

**Found** by CI's second random stream. The test still gave `missing_event` in 11 of 24 streams.

**Cause.** A node put the hold only in its next word. The new process could speak in the round that was already under way, and that result ended the old process's holds before the new one was in any word.

**Fix.** A node adds its own holds for senders to each result as it takes that in. None of the 24 streams fails now.

**Test.** The same one now restarts the node at five points of a round, and fails in the first stream without the fix.

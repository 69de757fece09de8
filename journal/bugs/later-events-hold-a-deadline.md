# Events that came after a deadline held it back

Found by a second tester of the deadlines, in the fix for [events that nodes hold](overdue-during-search.md).

**How it showed.** With no fault, a key got a trigger every 4 s whose search took about as long. An `overdue` and a `missing_event` that were due at 6 s came at 38 s in one run, and had not come at 40 s in another.
With only the first two triggers they came at 13 s.

**Cause.** The home kept one time for all of a key's refusals, and each refusal within 6 s of another inherited it. Also, a host that went on without its senders gave all their events the oldest arrival.

**Fix.** A report of a refusal names its events by digest, and each keeps only its own first time, at the host too.
That alone still failed in the simulator: the repeat of an event that was long committed landed behind the next search each time, and was refused without end. So a host now also reports when it has committed a refused event.

**Cost.** A report takes 8 bytes for each refused event, and both holders keep an entry for it for 6 to 8 s.

**Test.** `TestEventsThatComeAfterADeadlineDoNotHoldItBack` had no timeout after 30 s without the fix, in both its cases.

**Rerun.** The timeouts came at 10 and 11 s, 2 s after the verdicts of the triggers that had come in time. A first script sent each trigger only after the last was acknowledged, and showed the bug only when the searches happened to take under 6 s.

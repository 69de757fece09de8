# A node forgot an event that was about to start

**Found** by seed 62 of `TestRandomFaultsLoseNoAdmittedEvent`, after other changes had moved its draws.

**How it showed.** A node took an event, was paused for five seconds, and never committed it. Its sender was told to try again, so only one that had died meanwhile would have lost the event.

**Cause.** When a sender's time is up, the node keeps a copy of its event, unless that only lacks a place in an overload. It took every operation that had not started for such a one, even on a host with places free. The tick that readies a parked operation can also be the one that finds it too old.

**Fix.** An operation lacks a place only if more are ready than there are places (`host/kept.go`).

**Test.** That seed fails without the fix. A script with a pause and a takeover passed without it too, since the operation started before the tick, so we left the script out. The test therefore depends on its draws.

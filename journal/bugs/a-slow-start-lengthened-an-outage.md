# A slow start lengthened an outage

**Found by.** A developer who [traced another late pass](a-stale-message-hid-an-outage.md), comparing each stamp with its emit.

**How it showed.** On busy cores a view noted an outage of 6.44 s, though cluster time had left out 6.12 s. Triggers from before it were dated 0.33 s late. In 18 of 19 runs the noted length was too long, mostly by under 0.2 s.
No late answer passed by it there. In the simulator, with a start that takes 3 s, one passes 1 s late under `within: 2s`.

**Cause.** `core.New` gets the process's time, replays the WAL, and only then reads the wall clock. It took both readings for one moment, so the replay counted twice in the outage's length.
That length is taken off the age of a trigger that comes after the outage. We did not time the replay on the real nodes.

**Why no test saw it.** A simulated node started in no time.

**Fix.** It reads the wall clock first. In eight more runs on real nodes, on less busy cores, the length was at most 0.08 s too long.

**Test.** `TestALateAnswerDoesNotPassAfterASlowStart` (internal/verify/sim).

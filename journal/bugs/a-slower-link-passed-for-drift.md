# A link that became slower passed for drift

**Found by** the author of [the fix for a slow link](a-streams-way-counted-as-none.md), who left it open.

**How it showed.** In a test of a stream's clock, a delay of 0.3 s stopped counting after 25 minutes. Triggers were then dated that much too late.

**Cause.** The bound on the offset of two clocks rises by a 5,000th of the time, to allow for drift. Once it has caught up with a lasting delay, the frames look quick.

**Fix.** Drift never makes a frame slow, since the bound keeps up with it. So if the bound rises by 20 ms or more during a run of slow frames which did not wait for the node, the link has become slower. That delay counts for triggers until the offset falls again.

| attempt | finding |
|---|---|
| Count the bound's rise | Where clocks drift apart by 150 ppm, 0.8 s of true drift stayed after the link had recovered. In the other direction, only 0.17 of the 0.3 s would count. |
| Count the delay that lasted, up to twice that rise | It is right at every drift. But on a link with 80 ms of jitter and few frames, 0.27 s piled up in an hour. |
| The same, and bound the sum by twice the latest delay | Chosen. |
| Open the stream again, so that a handshake measures its way (on paper) | Clients of `13add524` state no round trip, so that would hide the delay at once. |

**Cost.** After a link has been slow for minutes, its triggers count from that much sooner, so an answer that is just in time can be `overdue`.

**What is left.** A link that becomes slower while its stream is idle for as long, or in many small steps, gives the same frames as clocks that drift. Only a new round trip can tell them apart (`TestALinkThatBecomesSlowWhileItsStreamIsIdleIsNotTakenForDrift`).

**A regression.** A second reader found that a queue which drains gradually left a delay for good. Frames look quick before the last of it has gone, so twice the bound's rise was added, and the fall took only one of the two back.
After an hour on a full link, triggers counted from 0.7 s too soon until the stream was opened again, so timely answers could be `overdue`. The delay is now at most twice the rise that is left, as if the link had recovered so far in one step.
`TestALinkThatHasRecoveredGraduallyCountsAsQuickAgain` failed before. It takes an hour, so it was not shown on real nodes.

**Tests.** `TestALinkThatBecomesSlowForGoodIsNeverTakenForDrift` now runs three days at five drifts, and `TestNothingPilesUpOnAJitteryLink` guards the cost. No script ran on real nodes.

# A stream's way to its node counted as none

**Found by** looking for the mistake of [a backlog that passed for drift](a-backlog-passed-for-drift.md) elsewhere. A tester had shown it for a Python pump.

**How it showed.** A Go program's link to its node took 1.2 s. All 20 answers from another sender passed, though they were 0.9 s late. Agents, relays and connectors use the same stream.

**Cause.** A node measures waits against a stream's quickest frame, and took that for instant.

**Fix.** A client states its quickest round trip in its Clock frames, while that is 50 ms or more, and the node counts triggers from that much sooner. The first is the handshake's, less the node's own time over it. Any quicker answer replaces it, so a client that was paused in its handshake does not pay for long. An earlier node reads past the new fields.

| option | finding |
|---|---|
| The kernel's round trip | It ends at a proxy. |
| Half of the round trip | A link may be slow in one direction. |
| A new frame that the client echoes | It would also follow a link that becomes slow later. It needs a new kind in both directions, and would wake idle clients. |

**Cost.** Beyond 50 ms, a sender's triggers lose their round trip from each `within`, so an answer that is just in time can be `overdue`.

**What is left.** A link that becomes slower during a stream is measured at first. But if it then stays that slow without a break for 5,000 times the added delay, that passes for drift. For 0.3 s this takes 25 minutes ([a later fix](a-slower-link-passed-for-drift.md) covers a stream that is in use). Letting the stated round trip age would cover that, but answers include their commits, so every ordinary stream would then pay 50 ms or more.

**Tests.** `TestATriggerCountsFromBeforeItsWayOverASlowLink` and `TestAClockStatesItsRoundTripsOnlyWhileTheyAreNotable`. On real nodes, 0 of 20 late answers then passed.

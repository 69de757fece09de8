# A sender that had moved to another node was given up

**Found** by a recorded run of three real nodes with overlapping pauses and cuts, under a pending timeout of 8 s. Three living Go programs got the `*` verdict of a process that has vanished, while other nodes were acknowledging their events.

**Cause.** A node answers for a sender until another takes it over, and that needs the sender's answer to a roll. A sender answers only once all that it had is acknowledged. So one stalled key kept it from being taken over, and its former node gave it up after the pending timeout.
That also made all doubt of that time unable to settle.

**Fix.** A node that hears a sought sender says so in its word, and the former node then goes on waiting. It still answers for the sender, so nothing counts as heard any sooner.
To hand the sender over with no roll would spare the list, but the new node has already vouched for times at which it did not know that sender.

**Test.** `TestASenderThatHasMovedIsNotGivenUpWhileItsEventsWait`.

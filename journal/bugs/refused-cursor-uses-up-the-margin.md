# A client with a refused cursor used up other readers' time

**Found** by the author of [the margin for a cursor past a loss](forwarder-chased-expiring-cursors.md), by reading.

**How it showed.** In the simulator, one client sent the same refused cursor every second. Another reader's cursor past its loss was then refused within 5 s, where 10 are promised.

**Cause.** Each refusal kept verdicts 10 s past the usual limit. Steady refusals kept them at that longer limit, where some again expire at every moment.

**Fix.** A home gives a bookmark the margin once, and not again until it has stayed away for a minute. That also ends the growth of the list of holds under such a client.

**Cost.** A client that repeats a refused cursor for over 10 s before it accepts the loss may be refused once more. Readers that are refused within 10 s of each other still share one margin, and may need a second round.

**Test.** `TestACursorPastALossLastsThoughAnotherClientRepeatsARefusedOne`.

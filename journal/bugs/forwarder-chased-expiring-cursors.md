# A forwarder delivered nothing after a loss

**Found by.** A tester of the changes to the connectors, files and the forwarder.

**How it showed.** Under `--retain 10s`, a receiver asked for a pause of 68 s. The forwarder reported the loss, stayed alive, and delivered none of 8,000 later verdicts.

**Cause.** Its own holds had kept the verdicts up to the limit, where some expire at every moment. So a cursor past the loss lasted far less than the promised 10 s. The client also slept for up to a second before it used each, in a loop with no end and no log.

**Fix.** A home that reports a loss keeps the rest 10 s past the usual limit, for the next 10 s. The client uses each cursor at once, and returns the loss to its caller after 10 s of refusals.

**Other ways.** Stopping expiry at each refusal would let a client that keeps asking fill the disks.

**Cost.** Verdicts may stay 10 s longer. A shard with no loss gives no margin, so a reader may need several rounds. A client that keeps sending a refused cursor uses the margin up for others.

**Test.** `TestACursorPastALossLastsThoughAHoldHasReachedItsLimit` and `TestEachCursorPastALossIsUsedAtOnce`.

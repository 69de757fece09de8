# A resolve that was given up overwrote a later one

**Found by** a tester of incidents. An operator ended a mistaken resolve of 60,000 verdicts with Ctrl-C, and then resolved 50 of them rightly. That was confirmed, and 26 to 39 of the 50 ended with the mistaken note, in all four runs. A node that was paused during the first call spoiled one of 50, in three runs of four.

**Cause.** The node looked for its caller once, before the long read. The call then went on alone, and raised its revision over any that it met. The random test allowed the note of any call that had ever failed, even an earlier one.

**Fix.** The read notes each verdict's revision, the node then sees that its caller still waits, and the write replaces only that revision. A verdict that another call has changed meanwhile is written again only after a further look at the caller, as for a put of rules. A repeat raises the revision too, or a call that only puts the old words back would not stop the mistaken one.

Ending the call with its context would not do: a paused node writes before it notices that the connection is closed.

**Test.** `TestAResolveThatWasGivenUpUndoesNoLaterOne` fails if the core goes on by itself, as it did. `TestAnOvertakenResolveGoesOnOnlyWhileItsCallerWaits` covers the HTTP side. The random test now forgets the failed calls before a confirmed one.

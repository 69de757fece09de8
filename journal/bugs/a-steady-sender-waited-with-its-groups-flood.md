# A steady sender waited with its group's flood

**Found by** a reviewer of the tests, who saw that a lower bound of 15 batches had become 0.

**How it showed.** With the bound back, none of 60 batches went ahead of a flood's onset, if their sender followed the same source as the flood.

**Cause.** Groups had replaced habits, and such a sender is in the flood's group. The flood's new senders have used none of their shares, so it went last.

**Fix.** A steady sender with no backlog and no lead goes first for as many events as it has sent in calm, up to 256. Those count against the room of modest groups.

**What failed.** With only the room of unsteady senders, still none went ahead.

**Test.** `TestASteadySenderGoesAheadOfAFloodsOnset`, with the old bounds of 15 to 30.

# Commands gave up if the last node in the list was down

**Found by** `TestOneRecoverCommandGoesOnWithoutMostNodes`, which failed once on a machine with a load of 150. `rove emit` said that no node answers, although two of five did, and were only not ready yet.

**Cause.** A call that fails everywhere returned the last node's error. Commands wait for a node that answers 503, but stop at once if none answers.

**Fix.** An answer with a status is returned in preference to another node's silence.

**Test.** `TestANodesAnswerCountsForMoreThanALaterNodesSilence` got the silence without the fix.

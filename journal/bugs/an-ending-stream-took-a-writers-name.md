# An ending stream took a writer's name

**Found by** `TestAWriterAnswersQuestionsAndLeavesItsNotesBehind`, in Python and Java, in about one run of twenty on busy cores.

**Cause.** After a break, two streams claimed the writer's name, and the later one ended at once. We take that for the old session's drainer, which dials again before it learns that its line is gone.
The test's node kept only the last claim, so nobody answered for the writer's notes. By its code a real node did the same, which makes readers needlessly unsure. We did not show that on real nodes.

**Fix.** A name belongs to the last claimant that has not ended, in the node and in the test's stand-in for it. The test is unchanged, and then passed 240 times of 240.
A second reader found that the name came back with the time of the claim that had ended, so a dead stream could outrank the writer's new one at another node. Each claim now keeps its own time.

**Tests.** `TestANameBelongsToItsLastClaimantThatHasNotEnded` and `TestAClaimThatComesBackIsAsOldAsItWas`.

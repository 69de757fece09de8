# One loss got two verdicts

**Found by** a tester of the fix [a sender is never forgotten](../a-sender-is-never-forgotten.md), which had brought it in.

**How it showed.** A program was killed while its node was paused. The heirs stored its `*`, and the node stored a `#2` when it woke, "last heard" 16 s after the program's death.

**Cause.** A sign of life was dated by when the node read it. The end of the stream had waited in the socket, so it seemed later than the verdict.

**Fix.** A sender has a second time, at which it is known to have run. What a node reads just after a pause counts from the pause's start, and the end of a stream that was already silent does not count.

That left 3 of 100 seeds failing. A node that had stood in for an heir still had the sender as in touch, and dated its loss by the later stop of its node. So a former heir is now told to drop its copy, once the present heirs have theirs.

**Cost.** Two small frames for each change of an heir. A sender that returns and is lost again within twelve ticks of its node's waking counts as the same loss.

**Still open.** Format 6 stores no such time, so a restart before `finalize` can repeat a verdict. To store none in doubt would hide a real second loss instead.

**Tests.** `TestRandomPlansForgetNoSenderAndReviveNone`, and `TestInFormat6ARestartKeepsTheDateOfALoss`, which is expected to fail.

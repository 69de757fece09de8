# A node that was removed while frozen exited with 1

**Found** by a tester of the operator's tools, at `4e200e32`.

It said that it still had its vote, and a supervisor would have started it again.

**Cause.** It stopped at the first view in which it was removed, down and without shards. The change that took its vote was still on its way.

**Fix.** A removed node that still sees its vote waits up to 20 s for that change.

**Test.** `TestARemovedNodeThatWakesWaitsToHearThatItHasNoVote`. Three earlier versions passed without the fix, since they woke the node when both changes arrive together. It now wakes between them.

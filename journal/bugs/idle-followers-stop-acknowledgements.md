# A thousand idle followers stopped all acknowledgements

**Found** by a tester with recorded runs.

**How it showed.** Five nodes on six cores admitted 1,500 followers of verdicts. With no verdict at all, every post got 503 and nodes were declared down.

**Cause.** A follower renews its place in every shard each 2 s, and each renewal went through all of that shard's followers. Only the limit on open files bounded their number.

**Fix.** A home keeps its followers sorted, and finds one by a binary search (`shard/reads.go`). A node takes 128, and gives the next 429 (`httpapi/verdicts.go`).
I first tried 256. The tester's run still failed, on cores that others were using too, since the renewals alone are 130,000 messages a second at each node.
Sharing one feed among a node's followers would lift the limit. Each has its own place and pace, so that is a new design, and was not tried.

**Cost.** A node's 129th follower is refused, where a few hundred used to work at a high price.

**Test.** `TestFollowersPastTheLimitAreRefusedUntilOneLeaves` got 200 without the limit. The binary search has no test of its own, since it changes only the time taken.
In the tester's run no post is refused now, and the slowest takes 0.39 s.

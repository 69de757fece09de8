# One slow link was worse than a cut one

**Found** by a tester with recorded runs. The link between the control group's leader and one node had a delay of 1 s each way. In 30 s that node was declared down ten times, and posts waited or got 503.

**Cause.** Any direct answer ended the detour, however long it had taken, and the link was then left unprobed for up to 4 s.

**Fix** (`routing/detour.go`). A detour that works stays while direct answers take over 80 ms, and four times as long as it does.

**Test.** `TestADetourStaysWhileTheDirectLinkIsMuchSlower` fails without the fix.

**Rerun.** On real nodes, the node was never declared down, and none of 561 posts waited.

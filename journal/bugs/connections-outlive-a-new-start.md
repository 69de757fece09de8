# Kept connections got 503 for ever after a node started again by itself

**Found** by a tester who checked a record of clients' requests. After a node had started again for its clock, a sender with a kept-alive connection got 503 for 40 of 40 posts.

**Cause.** The node starts again within its process. It closed its HTTP server, but not the connections that the express lane and the streams had taken over, and those went on with the dead node behind them.

**Fix** (`node/run.go`). The handler is closed too.

**Test.** `TestClusterWithoutRulesGivesNoSureAnswerAndYields` now posts on a connection from before the new start, and fails without the fix.

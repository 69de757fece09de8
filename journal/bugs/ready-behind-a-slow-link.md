# A node behind a slow link stayed ready while it refused its events

**Found** by a tester with recorded runs. With 0.9 s of delay each way, every event of a known key got 503, and `/readyz` gave 200.

**Cause.** A hop takes two round trips, which no longer fit in 3.5 s. The check of health took any answer to a ping, however late.

**Fix** (`server/node/health.go`). A node is not ready while it acknowledges nothing, and half of the nodes have twice in a row taken 1.75 s to answer. It still tries the events that it gets.
One that does acknowledge events stays ready, so that a starved cluster is not taken out of service whole.

**Test.** `TestANodeWhoseHopsCannotEndInTimeIsNotReady` has the rule, and the cases that must not meet it.

**Rerun.** The real node now gave 503 to all 60 checks.

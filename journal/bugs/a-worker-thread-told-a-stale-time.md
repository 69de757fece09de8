# A worker thread told a stale time

**Found** by a tester of the rings. A Node.js worker emitted triggers while its node was paused for 3.5 s. 20 of 20 answers that were 3 s late were `satisfied`.

**Cause.** A worker's sockets belong to a courier thread, and the worker queued its frames before that had connected. The node took the old time in the first poll for the writer's clock, and so dated each event too late by the length of the handshake.

**Fix.** The courier writes the time into each poll as it sends it. The worker can't do so itself, since it may be blocked when the node answers. A `tail` frame now has the time too, in all three libraries, so that a drainer can bound the clock from both sides.

The test is "a worker thread reads the time for its first poll only once its node has answered".

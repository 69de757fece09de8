# A rest outlived its crowd

**Found by** `TestOverloadedClusterRunsAtItsCapacity`: among 80 nodes, the first event after a flood waited 30 ms, where 20 are allowed. It did so under one stream in eight.

**Cause.** A crowded node rests between its iterations, for up to 20 ms where commits are slow. It counts as crowded by the last tick's inputs, and its commits count as slow by the flood's.
So a keeper took the one entry, began its sync, and was then deaf for 20 ms. We first suspected the beat's steps and the gateways, and a trace of the iterations showed the rest.

**Fix.** A rest of over 2.5 ms is now earned by the inputs of the iteration before it. In a crowd it can double each time, so it still reaches its full length. Clusters of up to six nodes never rest that long, and are as they were.
The case then passed under twelve streams of twelve. The test's case of five nodes still fails under one of those, as the known issues say. We did not time the change on real nodes.

**Test.** `TestALongStrideIsEarnedByTheInputsBeforeIt`.

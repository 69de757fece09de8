# Reserves were ready without any holder

**Found** by a tester of the core on real nodes. Of 27 nodes, the 12 with shards were killed, and all 15 reserves went on answering 200 on `/readyz`.

**Cause.** A node pinged a sample of those that may hold shards, so a reserve mostly heard other reserves.

**Fix.** The sample is of the nodes that store shards.

**Test.** `TestAReserveIsNotReadyWithoutTheNodesThatStore`.

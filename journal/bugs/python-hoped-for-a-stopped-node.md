# Python hoped for a node that had stopped

**Found by** a tester of the fixes, before any release had it.

**How it showed.** Beside a stopped node, a program had all its events acknowledged by another node, and got `SIGTERM` in its first 2 s. It was reported lost.

**Cause.** A node's directory now outlasts the node. A process that finds one sets no guard for 2 s, in the hope of a drainer, and it went on hoping after that node had refused it.

**Fix.** A line that fails ends the hope. The first dial comes after 0.1 s, so a signal before that still leaves the ring to a neighbour.

**Still open.** The same tester found that [a pool's worker](a-pools-worker-was-never-awaited.md) that is terminated within a task gets a `*` if no neighbour delivers its ring. A guard there would let a task that is stuck in C outlive `terminate` by 15 s, and the old end at each tick gave false violations. `test_a_busy_worker_ends_its_ring_as_its_pool_ends_it` is expected to fail.

**Test.** `test_sigterm_ends_the_ring_of_a_new_process_whose_first_node_is_down`.

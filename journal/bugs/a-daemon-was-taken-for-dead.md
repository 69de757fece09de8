# A daemon was taken for dead

**Found** by a tester of the rings. A Python program that closed its descriptors died of `SIGBUS` in 17 of 20 runs, since an agent had cut short the file that it could not remove. With busy threads, 6 of 32 events were lost with no mark. And the process counted as finished for good, so a later loss got no `*`.

**Cause.** Only the socket showed life, and the program had closed it. [The earlier fix](a-living-writer-was-taken-for-dead.md) moved the ring to a new file afterwards, which left the old one to be delivered as a dead writer's.

**Fix.** The writer takes an open file's lock, which its mapping keeps when the descriptor closes. Drainers and adopters take it for dead only if that is free. It opens the same file again and listens anew, so the move has gone.

- The module `mmap` keeps a copy of the descriptor, and closes that number when it unmaps. A forked child has to unmap, or its parent would seem alive, and the number may be the program's by then. So the library calls C's `mmap` itself.
- Node.js has no call for locks, so its adopter reads `/proc/locks`.
- The pump's bell read from and wrote to its numbers once more after they were closed. It now checks first.

**Cost.** A program that closes its descriptors after it has given up the right to open its file goes on in memory, and gets a `*`.

The tests are `test_a_program_that_closes_its_descriptors_is_never_dead_and_keeps_its_file`, `test_a_child_does_not_keep_its_parents_ring_alive` and `TestALockedRingIsNotAdopted`.

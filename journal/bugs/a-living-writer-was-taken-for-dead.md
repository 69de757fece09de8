# A living writer was taken for dead

**Found** by a tester of the clients, in two forms. A drainer takes a socket that is missing or refuses for its writer's death. It then says that the process has finished, and removes the ring, so later events are lost with no mark.

## A Python program closes all its descriptors

A daemon does that, with or without a fork. The pump never got over it, so it did not dial either. This form is fixed.

The closing wakes the pump, since it closes one end of the pump's bell. The pump then makes new sockets, and copies the ring to a new file under the same process name. It closes no old number, which may be the program's by then.
The stem has a suffix, since the old file's drainer is about to remove the old names. An event that is emitted in the few milliseconds before the copy can still be lost to a kill.

The tests are `test_a_program_that_closes_all_descriptors_loses_no_event` and `test_a_program_that_closes_all_descriptors_gets_a_new_ring`.

## Something deletes the socket

After the agent's restart, each language lost 1,500 of 1,500 events if it had no URL.

**Fix.** Only a refusal shows a death, and a missing socket shows nothing.

- Go and Node.js removed their socket's name as they closed it, which is why a missing one had counted. Go now leaves it. Node.js has no such switch, so it listens under another name and renames that.
- A writer with records under way looks for its socket four times a second, and listens anew if it is gone. So flushes and Go's stream come back.
- A drainer goes on reading a ring with no socket. It takes that writer for dead only if the kernel grants a lease on the file, which proves that nobody else has it open.
- An exiting Node.js process used to find dead neighbours by their missing sockets, since it has no event loop. Its courier thread now probes them, so it also finds killed ones.

| other option | why it lost |
|---|---|
| Show life by a lock on the file. | Node.js has no call for that. |
| Look for the listener in `/proc/net/unix`, which keeps a deleted name. | It shows only one network namespace, and containers may share just the directory. |
| Have each writer notice that its file has no name, and move as Python's does. | It leaves a gap until that check. |

**What stays.** A writer that dies within 250 ms of its last record, with its socket deleted, is adopted only by a drainer that is root or its own user. Otherwise its ring stays, and its process gets a `*` verdict or is drained all the same.

**A wrong turn.** `fchmod` is refused under Node.js's permission model, which kept the ring in memory there. An existing test caught that.

The tests are `TestALivingWriterWhoseSocketIsDeletedHasNotFinished`, and `TestAProgramWhoseSocketIsDeletedLosesNothing` in each language.

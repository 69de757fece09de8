# A living writer was taken for dead

**Found** by a tester of the clients, in two forms. A drainer takes a socket that is missing or refuses for its writer's death. It then says that the process has finished, and removes the ring, so later events are lost with no mark.

## A Python program closes all its descriptors

A daemon does that, with or without a fork. The pump never got over it, so it did not dial either. This form is fixed.

The closing wakes the pump, since it closes one end of the pump's bell. The pump then makes new sockets, and copies the ring to a new file under the same process name. It closes no old number, which may be the program's by then.
The stem has a suffix, since the old file's drainer is about to remove the old names. An event that is emitted in the few milliseconds before the copy can still be lost to a kill.

The tests are `test_a_program_that_closes_all_descriptors_loses_no_event` and `test_a_program_that_closes_all_descriptors_gets_a_new_ring`.

## Something deletes the socket

After the agent's restart, each language lost 1,500 of 1,500 events if it had no URL. This form is open, and its test is `TestALivingWriterWhoseSocketIsDeletedHasNotFinished`.

| option | outcome |
|---|---|
| Take only a refusal for death. | Not built. Go and Node.js remove a socket as they close it, so real deaths would leave rings for ever. |
| Show life by a lock on the file. | Not built. Node.js has no call for that. |
| Have each writer notice that its file has no name, and move as Python's does. | Not built yet. It needs a check in all four libraries, and leaves a gap until that check. |

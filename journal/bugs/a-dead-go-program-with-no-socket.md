# A dead Go program's ring was never delivered if its socket had been deleted

**Found by** a tester of recoveries. Programs in four languages were killed at random while their sockets were deleted. No event was lost, but four rings stayed behind.

**How it showed.** The socket of an idle Go program was deleted, as a cleaner of old files does. The program later emitted 20 events, and was killed at once.
All 100 such events of five programs stayed in their rings for good, and each process got a `*` verdict. That took an agent of another user, as under the systemd unit, or two agents on one directory. With the socket left alone, or with one agent of the same user, all came.

**Cause.** Nobody else reads a Go program's ring until the program is dead. It makes its socket anew only at its next look at the ring, which follows the emit.
With no socket, only a lease proved a death. The kernel grants none on another user's file, or on one that a second drainer has open.

| option | finding |
|---|---|
| Look for the socket on a timer | It wakes idle programs, and only narrows the gap. |
| Keep a descriptor of the deleted socket, and connect through that | A living writer closes the old socket when it makes a new one, which may be deleted too. |
| Drain such a ring beside its writer | Both would store their progress in one place. |
| The writer holds a lock on its file | Chosen. Anyone who can open the file can test it, and the kernel ends it with the process. |

Node.js has no locks, but the other libraries don't need one, since their rings are read while they live. If one of them dies with no socket under such a drainer, its delivered file stays in the directory.

**Test.** `TestAWriterWithItsOwnDrainerAndNoSocketIsDeliveredAtItsDeath`.

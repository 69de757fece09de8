# Pumps put rings in a stranger's directory

**Found** by a tester of the rings. While a node restarted, a user with no token made its directory in `/dev/shm`. That user read another's events, and with the proof from their header sent events to a protected node.

**Cause.** A library used any directory of that name, and gave its group leave to read the ring.

**Fix.** The Python, Node.js and Java libraries use it only if it is root's, their own user's, or that of the one user that listens on the port. That user gets their token anyway. Otherwise the ring lies in `/dev/shm` itself with mode 0600, and the pump dials.

**What was left out.** A proof that covers the file's inode would be of no use to a reader of the header. But a drainer of `13add524` would refuse it, so a rollback would strand each program with no URL. And no stranger can now read a header in a place that a library chose.

The test is `TestAPortsDirectoryServesOnlyIfItsOwnerListensThere`.

# Whoever made a directory owned its rings

**Found** by a tester of the rings. A user who made a node's directory during its restart read another's events, and forged some with the proof from the header. A root drainer served a stranger's `ROVE_SPOOL` in silence. A program that started before its agent locked all other users out.

**Cause.** Nobody looked at a directory's owner or mode, and a node removed its own at each stop.

**Fix.** A program uses a port's directory only if that is root's, its own or the listener's. A node's directory stays, and goes after a day with no node. A drainer refuses a named directory that a stranger owns and others can write. It takes over one that a library has made, which the sticky bit marks, and removes its ACLs.

**Not done.** A proof that covers the file's inode would stop a forgery even after a header was read, but a drainer of format 6 would refuse it after a rollback. So the owner of a named directory can still read what programs put there while the drainer refuses it.

**Test.** `TestNoRingGoesIntoAStrangersDirectory` and `TestANamedDirectoryIsSharedOrRefusedByWhoMadeIt`.

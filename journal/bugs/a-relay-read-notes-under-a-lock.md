# A relay read notes under a lock, and against a fixed time

**Found by** a tester of the clients (clients-4 and clients-11).

**How it showed.** A relay that froze during a backlog stopped the other one. On a link of 2 Mbit/s, a relay never got past a backlog of sealed transactions.

**Cause.** It made notes and read up to 32 MiB of them in one transaction, which held the lock of all relays and had 20 s. A failure took the notes back too.

**Fix.** The notes are committed before any large request or result, in the same round trip. A call ends only after 20 s of silence. A backlog is read in portions that take about 2 s, and end with a whole ticket.

**Cost.** A deletion has one more commit, which waits for no disk.

**Not chosen.** With two round trips, a pooler could hide a crash between them, which takes the notes back.

**Test.** `TestARelayHoldsNoLockWhileItReadsNotes`, `TestACallLastsForAsLongAsItsResultKeepsComing` and `TestAPortionOfNotesEndsWithAWholeTicket`.

# The relay aborted serializable transactions

Found by a tester of the clients.

**How it showed.** On a database whose default isolation is serializable, 208 of 7,763 transactions that had no conflict failed, and rows waited for up to 3 s.

**Cause.** The relay's statements took that default. Its polls then locked the whole outbox for reading, so each writer depended on them.

**Fix.** Each statement runs in a transaction of its own at read committed. The three parts go in one write, so a relay that freezes still holds no lock, and PgBouncer's transaction and statement modes both still work. A startup parameter would be simpler, but PgBouncer refuses those that it does not know.

**Cost.** Two more statements for each poll, in the same round trip.

**Test.** `TestTheRelayIsNotSerializableWhereThatIsTheDefault` found the default level without the fix.

**Rerun.** 0 of 6,089 failed, and rows waited for up to 0.1 s.

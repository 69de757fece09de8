# A relay dated rows too late

**Found by** a tester of the clients (clients-1 and clients-12).

**How it showed.** Answers passed that were 1.2 s late when the database's replies took 2 s, and 4 s late after a failover during which the relay still polled the old primary.

**Cause.** The relay took a row's age from the time at which the result arrived. It also raised the earliest commit to its last query that lacked the row, whichever server had answered that.

**Fix.** The age is measured at the transaction's start, and taken from the time at which the query was sent. Each query names its primary, and one that lacked a row counts only on the same primary. A standby's never counts.

**Cost.** Each poll has one more small statement, in the same round trip.

**Not chosen.** Forgetting the last query at each new connection would miss a pooler that changes servers.

**Test.** `TestARowCountsFromItsWriteUnlessItsOwnPrimaryLackedItLater`.

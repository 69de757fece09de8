# A refused commit closed its connection under lib/pq

**Found by** a tester of [the fix that chains Go's commit](commit-waits-for-a-second-connection.md), which caused it. No release has it.

**How it showed.** Where a deferred trigger could write events, 42 commits that broke a deferred constraint made a pool of 3 open 44 connections. Serialization failures did the same. The results and the verdicts were right.

**Cause.** A `COMMIT AND CHAIN` that fails begins no transaction, and `Tx` then rolled back to give the connection back. lib/pq takes that for a broken connection. With pgx, the database logs a warning.

**Fix.** `Tx` begins an empty transaction before that rollback.

**Cost.** Such a failed commit takes one more round trip.

**Test.** `TestARefusedCommitLeavesTheDriverATransactionToEnd` failed without the fix.

**Rerun.** The same program opened 3 connections.

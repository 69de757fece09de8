# A database that lost commits gave an identity out again, which invented order

**Found by.** A tester of the connectors (connectors-3).

**How it showed.** A flow committed `reserved` and emitted `released`. A failover lost `reserved` before it was relayed, a later `paid` got its number, and the
unpaid release was `satisfied`.

**Cause.** A key kept its source for ever, although its counter can go back with the database.

**Fix.** A key's row records the server's start time, the database's oid and its own `xmin`. If any differs at the next event, the key gets a new random source,
whose first event follows the old source's last. A failover, a recovery from a base backup and a copied database change the first two. A restore of a dump,
logical replication and an edit by hand change `xmin`. The row keeps each earlier source's last number, for `rove.outcome`. That also settles the tester's lead
that a failover could make it take a lost event for a committed one.

**Other ways.** These were weighed on paper. A source for each transaction can never be reused, but a busy key would pass the promised 1,000 sources. The
timeline misses a restore of a dump, and the table's oid misses one of rows alone. Two cases stay undetected: a snapshot of a running machine's memory, and a
commit with no answer whose transaction id and number both go to another transaction after a crash that the postmaster survives.

**Cost.** Each restart of PostgreSQL costs each key that goes on one more source. An event reads one catalog row more, and one inside a savepoint writes its
key's row twice.

**Test.** `TestNoIdentityIsGivenOutAgainAfterALoss` (internal/tools/outbox) runs a failover to a real replica and two kinds of restore against a real cluster.
Without the fix the release was `satisfied`. `TestOrderCrossesAChangeOfSource` and `TestOrdinaryUseKeepsAKeysSource` guard the other side, and
`TestAnEarlierSchemaIsMigratedWithItsRows` the upgrade. `TestOddEventsHoldUpNoOthers` made its conflict by setting a counter back, which now gives none, so it
inserts the conflicting row itself.

**Rerun.** The script held: the release and its key were inconclusive.

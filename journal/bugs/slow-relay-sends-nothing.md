# A relay far from its node sent nothing under a short retention

**Found by** a tester of [the fix for a frozen relay](frozen-relay-marks-expired.md), which caused it. No release has it.

**How it showed.** With a `retain` of 1 s and round trips of 300 ms to the node, the rows of all entities stayed in the outbox.

**Cause.** A batch's age included the dial. A batch that was too old made the relay leave the node, so the next one needed a dial too.

**Fix.** The relay reads an old batch again once. If that is old as well, the way is slow, and it sends the rows, as `160ee38` did.
Dialling before the query would have mended only this case, and not a slow database.

**Cost.** A relay that freezes again before it has written the batch that it read again can repeat a row of an expired key. That marks the key, and gives no second verdict.

**Test.** `TestARelayThatIsSlowToConnectSendsItsRows` runs the case on a real node and database, and failed without the fix.
Its first version passed without the fix: a lone row gets through as a probe, so the stall needs new rows to keep coming.

**A mistake in the fix.** A tester of it showed that a slow database with a quiet outbox still stalled. The refused rows come back as probes, and an empty batch before those made the relay forget the refusal.
It now remembers while any key is stalled. `TestARelayWithASlowDatabaseSendsItsRows` failed without that, and the tester's script holds.

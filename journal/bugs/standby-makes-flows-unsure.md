# A transaction on a standby made its flow unsure

It was a known issue.

**How it showed.** After a transaction on a standby that was not declared read-only, a true violation was `inconclusive`.

**Cause.** Its ticket had the standby's name, for which no relay answers.

**Fix.** A standby's name ends in `_standby`. For such a name, a library runs `SHOW transaction_read_only`, which takes no snapshot, and gives a read-only transaction no ticket. Java and attached transactions already did so.
The name alone would not do, since it is remembered for a second, in which the standby may be promoted. The cost is one round trip on a standby.

**Test.** `TestAFlowThatReadsOnAStandbyIsJudged`, in each language.

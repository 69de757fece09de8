# The simulator's ledger missed an expiry

**Found by** the simulator's seed 703634 at `1b569120`, one of 8,000.

**How it showed.** The ledger said that a node had deleted the older copy of a verdict, and that under three disks had it. But the verdict had expired on all keepers, after a leap of all clocks past the retention.

**Cause.** The check was wrong. It noted how far verdicts had expired only from the first member that applied the entry. Here that was a witness, which keeps no verdicts.

**Fix.** It notes that from every member that applies an expiry, as it already did for batches that are shed. The seed passes.

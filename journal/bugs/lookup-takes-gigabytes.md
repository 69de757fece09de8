# One lookup of a long key took gigabytes

**Found by** a tester of the records of requests.

**How it showed.** A key of 20,000 bytes had 200 triggers under 200 rules. Its lookup answered 772 MiB, and took the node to 3 GB. A listing took 690 MiB.

**Cause.** The bound of 64 MiB counted stored bytes, which have the key once for many verdicts. A listing wrote out a whole batch before it sent any.

**Fix.** A lookup also cuts its verdicts by the size of their JSON. An explanation still gets all that were gathered. A listing sends its lines at 512 KiB, also within a batch.

**Cost.** A lookup of a key with over about 300,000 verdicts now lists only the newest.

**Tests.** `TestALookupListsNoMoreThanItsBoundOfJSON` and `TestAListingHoldsLittleOfOneBatchAtOnce` failed without the fix.

**Rerun.** The lookup answered 64 MiB, and the node's peak was 227 MiB.

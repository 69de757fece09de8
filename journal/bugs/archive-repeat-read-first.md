# An archive dated an event by its repeat

**Found by** a tester of the archive. Sixty events were posted again to other nodes 8 s later, while the archiver was down. The cluster had 60 `satisfied`, and the backtest made 40 of them `overdue` or `missing_event`.

**Cause.** Each event is kept once, as it is first read, and an archiver that catches up reads the nodes in any order.

**Fix.** The archiver remembers each event's earliest time, in 32 of its hash's 128 bits. An earlier arrival goes to a file of repeats, which a backtest reads too, so the file of events still has each once. An event with references is dated no later than its answer. Merging the logs by time was weighed, but needs a page from every node in memory, and fails while one can't be read.

**Test.** `TestARepeatThatIsReadFirstDoesNotMakeAnEventLate` failed without the fix. The real run now gives the cluster's 60 verdicts.

# A full heap ended the Java client's sender for good

**Found by.** A tester of the clients.

**How it showed.** After one second with a full heap, 20 of 20 violations had no verdict or mark.

**Cause.** `OutOfMemoryError` ended the thread. It could also strike while an item was between a queue and a link, so a mere restart would have lost that item.

**Fix.** The ledger keeps its open items in a ring whose changes take no memory. After any error in the sender, a reader or the ledger's `emit`, the sender ends all links and queues those items afresh. Python's sender likewise ends its link and goes on.

**Cost.** Two references in each item. Events on their way are sent again.

**Test.** `FullHeapTest`, and `test_a_sender_that_runs_out_of_memory_starts_again`.

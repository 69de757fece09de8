# One crash stalled keys of over 8 KiB

**Found** by a tester with recorded runs (record-9). One of five nodes was killed while keys of 10 KB got 5,000 events a second, and posts waited up to 3.3 s.

**Cause.** Such a hop waited for a new holder, and each shard copied the waiting keys one at a time.

**Fix.** The hop [needs no new holder](bug-large-hop-ends-a-restart.md): the leader logs the state whole, once. It does so too when a holder that is not yet known to be down has kept a hop waiting for 0.2 s.

**Cost.** Each such key's first hop after the failure is written whole on four machines.

**Test.** `TestLargeKeysDoNotWaitForACopyWhenAHolderGoes`. With the logging of whole states switched off, its hops were not done within a second.

**The script did not hold where we ran it.** We had five cores of a busy machine, which its load fills before the kill: the nodes used about 4.6 of them. There the longest wait was 11.2 s before the fix,
and 4.5, 8.3, 2.1 and 9.4 s after it, against the script's limit of 2 s. In the third run we read the metrics of one node, which had copied nothing.
A copy of the script with half the load waited up to 3.6 s before the fix and 0.4 s after it, in one run each. So what is left looks like a lack of processors. The script itself is yet to be run on more.

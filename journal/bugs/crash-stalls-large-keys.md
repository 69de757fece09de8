# One crash stalled keys of over 8 KiB

**Found** by a tester with recorded runs (record-9). One of five nodes was killed while keys of 10 KB got 5,000 events a second, and posts waited up to 3.3 s.

**Cause.** Such a hop waited for a new holder, and each shard copied the waiting keys one at a time.

**Fix.** The hop [needs no new holder](large-hop-ends-a-restart.md): the leader logs the state whole, once. It does so too when a holder that is not yet known to be down has kept a hop waiting for 0.2 s.

**Cost.** Each such key's first hop after the failure is written whole on four machines.

**Test.** `TestLargeKeysDoNotWaitForACopyWhenAHolderGoes`. With the logging of whole states switched off, its hops were not done within a second.

**The script did not hold where we ran it.** We had five cores of a busy machine, which its load fills before the kill: the nodes used about 4.6 of them. There the longest wait was 11.2 s before the fix,
and 4.5, 8.3, 2.1 and 9.4 s after it, against the script's limit of 2 s. In the third run we read the metrics of one node, which had copied nothing.
A copy of the script with half the load waited up to 3.6 s before the fix and 0.4 s after it, in one run each.

## What is left is an overload

On 24 cores the script holds. On four shared ones it waited 6.1 s and 12.3 s, so we read four nodes' metrics each second, in case a timeout was behind it. None is.
No node but the dead one was declared down, no shard was copied for the first 12 s, and the waits grew steadily, by about as much as the load passed what was acknowledged.
The cores were full before the kill, at 3,300 events/s. After it the nodes sent each other about three times the bytes for an event, and managed 2,100.
With a third of the load on the same cores, the longest wait was 0.9 s, while the nodes' CPU went from 1.4 cores to between 2.3 and 3.7.

**This is open.** Each hop must be on two machines, so a key whose holder has died must be sent whole to one more. It is sent to three, since it goes through the log.
`TestACrashLeavesRoomForTheHopsOfLargeKeys` is expected to fail: a hop waits 6.1 s after a crash, at three quarters of a load that the cluster carried before it.

## Four attempts that failed

The test's stall has a second cause. Its hops wait under 0.8 s until the shards begin to be copied, about 3.5 s after the crash, and then share the links with the copies.

| change | longest wait in the test | in the script, on four shared cores |
|---|---|---|
| none | 6.1 s | 10.4, 8.6 and 6.4 s |
| a witness that counts as no copy is sent only the header of a state that is logged again | 4.0 s | 3.8 and 6.0 s |
| that, and no entries for the extra spare | 6.4 s | 7.9 s |
| the first, and copies send one chunk at a time and rest after a slow answer while states are logged whole | 1.0 to 2.4 s on eight seeds | 6.4 and 11.7 s |
| the first, and copies stop while states are logged whole | 0.3 to 0.6 s on five seeds, and 2.3 s on a sixth | not run |

The runs of 7.9 and 11.7 s overlapped for part of their time. The script's other figures also vary more than the changes explain.

The first change cut the bytes between real nodes from about 27 to 22 MB/s, against 10 before the crash, at a third of the script's load. That is not enough where the cores are nearly full.
A profile of one node after the crash, with the third change, showed no single cause: its loop took a third, and compaction and garbage collection about a seventh each.

Only the last change passes the test, and it is not safe. A key that has not hopped since the crash has its state on one machine until the copy reaches it, and a steady flow of new large keys would stop the copy for good.
The third also prolongs that time. The first leaves as many whole copies as a small state has, but it changes replication without keeping the bound. So none was kept.

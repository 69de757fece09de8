# One crash stalled keys of over 8 KiB

**Found** by a tester with recorded runs (record-9). One of five nodes was killed while keys of 10 KB got 5,000 events a second, and posts waited up to 3.3 s.

**Cause.** Such a hop waited for a new holder, and each shard copied the waiting keys one at a time.

**Fix.** The hop [needs no new holder](bug-large-hop-ends-a-restart.md): the leader logs the state whole, once. It does so too when a holder that is not yet known to be down has kept a hop waiting for 0.2 s.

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

**This is open.** Each hop must be on two machines, so a key whose holder has died must be sent whole to one more. It is sent to three, since it goes through the log. We made no attempt to change that.
`TestACrashLeavesRoomForTheHopsOfLargeKeys` is expected to fail: a hop waits 4.3 s after a crash, at three quarters of a load that the cluster carried before it.

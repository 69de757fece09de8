# Rapid takeovers starved a shared key

**Found** by random runs. Seed 5001687 took over 100 GB, and did not end.

**How it showed.** Two disks needed 200 ms for a sync, and the holders took the lead from each other every few milliseconds. Keys with events at several hosts got hundreds of empty commits a second, and no answer.

**Cause.** A new leader knew a repeated commit only if it was the key's latest. It refused one that another host's commit had been built on. That host folded again under a new version, and so ignored the answer to the old one.
Its new commit then did the same to the others. The memory was the simulator's own fault: a simulated disk kept every value that it had lent since its last change, and the checks read the long log of a spare again and again.

**Fix.** A leader also looks for the version among the entries that it has inherited and not applied. It does not for a monitor that has lost a state, whose later versions need not build on that one. A simulated disk keeps at most 16 MiB of values.

**Cost.** A new leader goes through its inherited entries for each commit, until it has applied them.

**Test.** In `TestTakeoversThatOutpaceTheDisksStarveNoSharedKey` (verify/sim) an event was told to try again without the fix. The seed passed in 8 s with it. This was not shown on real processes.

**It came back in one seed of 40.** A late commit of an old ballot applied the hosts' entries without reaching the end of the log, for which their repeats waited. The next leader no longer found them in its tail, and refused two hosts of three.
It now also looks at the last 1,024 applied entries, and only for a commit that it would refuse. In 40 seeds the last host's wait fell from a median of 1.6 s and a longest of over 3.5 s to 0.9 and 1.9.
We first blamed how few former ballots are kept. Keeping 16 times as many gave 1.4 and 2.8 s, and was dropped.

# One full disk stopped three nodes

**Problem.** Another program filled the disk of one node of three. All events got 503 until it was freed, although the other disks were nearly empty. Killing that node brought the cluster back.

**Cause.** A full keeper [was overlooked](../full-disks.md) only while its seats were moving to larger disks. Among three nodes they have nowhere to move.

**Fix.** It is also overlooked while both other keepers work and have ample room. It then runs out, and is one failed machine. Equal disks fill together, so they still stop events before any write waits.
In the same run at 1,500 events a second, the slowest of 12,927 verdicts took 0.7 s, and all were right.

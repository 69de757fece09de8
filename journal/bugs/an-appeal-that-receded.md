# An appeal receded with the queue

**Found** by a study of the slowest verdicts. At 20,000 events/s, a cut-off node delayed verdicts by 478 and 493 ms, against 92 and 84 in `4e200e32`.

**Cause.** [The fix for jammed links](repeats-jam-slow-links.md) added a link's queue to the time of a repeat, and to that of an appeal. The queue to a silent node only grows, so the appeal never came, and keys waited for the view.

**Fix.** A queue delays only repeats. An appeal is a small message to other nodes, and they probe the leader before they act. The same runs gave 81 and 111 ms.

**Why the simulator missed it.** Its cut links dropped frames and had no queue. `Network.Cut` and `Node.Cut` now leave the bytes undelivered for 2 s, as TCP does, and the random runs use them.

**Test.** `TestAQueueOnACutLinkDelaysNoTakeover` waits 121 ms, and 498 without the fix. Our first version passed either way: with quick disks, the appeal came before the queue had been measured.

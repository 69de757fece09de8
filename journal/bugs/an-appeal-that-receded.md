# An appeal receded with the queue

**Found** by a study of the slowest verdicts. At 20,000 events/s, a cut-off node delayed verdicts by 478 and 493 ms, against 92 and 84 in `4e200e32`.

**Cause.** [The fix for jammed links](repeats-jam-slow-links.md) added a link's queue to the time of a repeat, and to that of an appeal. The queue to a silent node only grows, so the appeal never came, and keys waited for the view.

**Fix.** The queue on a cut link delays only repeats. An appeal is a small message to other nodes, and they probe the leader before they act. The same runs gave 81 and 111 ms.

**Why the simulator missed it.** Its cut links dropped frames and had no queue. `Network.Cut` and `Node.Cut` now leave the bytes undelivered for 2 s, as TCP does, and the random runs use them.

**Test.** `TestAQueueOnACutLinkDelaysNoTakeover` waits 121 ms, and 498 without the fix. Our first version passed either way: with quick disks, the appeal came before the queue had been measured.

## The first fix jammed full links

CI's second random stream failed two tests of slow links, which first looked like bad luck with the draws. Counting showed otherwise. Each cell has the runs that jammed.

| build | five nodes with bursts on slow links, of 48 | large hops near a link's capacity, of 8 streams |
|---|---|---|
| `5a0151f3`, and for the hops a build just before this fix | 8 | 1 |
| with the changes for a spreading cut | not counted | 7 |
| a takeover takes only the appealed shard again | 29 | 1 |
| and appeals come seldom | 20 | |
| or undelivered bytes start no probe | 29 | |
| or any queue delays an appeal, which is the bug above | 10 | |
| **or only a wait during which the link delivered delays it** | **7** | 1 of 6 |

A first try delayed appeals only within 0.3 s of a delivery, and did not help: large frames come through less often than that.
Taking all of a silent leader's shards at once made one false takeover move them all, so that every large state was sent again. Sparing a leader that had been heard since the probe began left 4 of 6 streams failing. So that part is gone, and a lost push from a shard that nobody appeals waits for the view.

Evening the homes out after a failure also made keys wait 106 ms, not 91, whose shards had no keeper on the failed node (`TestKeysOfAPausedNodeFillNoWindow`). It now happens only while events queue. The figures at the peak and for a zone were taken before these three changes.

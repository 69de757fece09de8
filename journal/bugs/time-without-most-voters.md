# Late answers passed after most voters had been paused and then restarted

This is no bug, but the promise did not say when a cluster is down.

**Seen** twice. A tester had 27 late answers pass after a minority had run alone for 9 s and all nodes had restarted. And about one seed in 4,000 of `TestRandomFaultsPassNoLateAnswer` passed one.

**Repeated** on five real nodes, with 100 triggers under `within: 3s`. Most nodes were paused for 9 s, and the answers were emitted 2.5 s late and refused by the rest.

| then | the 100 answers |
|---|---|
| The paused nodes wake. | `overdue` |
| All are killed, and start together. | `overdue` |
| All are killed. Two had run on, and return later. | `overdue`, since the three wait for them |
| All are killed. One had run on, and returns after the four have served. | `satisfied` |

**Why the last is within the promise.** A paused process writes nothing. So the four start from the same disks, and get the same messages, as if all five had lost power when the pause began. In that run the time must not count.
No design can tell the two apart without waiting for the fifth machine, and the promises let one machine fail. So a cluster is down while most of its voters are stopped or paused. That time is sure to count only if a node that worked through it is heard first.

**The oracle** had counted a paused voter as running. On the build that first showed it, 2 of 10,000 seeds failed. In one, two of three voters were paused for 5 s, and one woke and was killed before it had saved the time.
In the other, two were paused while the third started. That one was elected by one that had just woken, whose clock could as well have leapt, so the second for which the starter had stood still was left out.

The oracle now leaves such time out of an answer's lateness, but only if a node starts before there is a leader. Its demands on timely answers are as they were. Both seeds then pass.

A third failing seed was [a real bug](a-trigger-from-lost-time-gave-more.md), and the new oracle still finds it.

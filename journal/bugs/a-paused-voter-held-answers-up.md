# A paused voter held answers up for 140 ms

**Found** by `bench/onemachine`. After a pause or a cut at 33,000 events/s, the slowest verdict took about 190 ms, against 68 before [the beat](../beat.md).

**Wrong guess.** We blamed the takeover. In the simulator it did come late: a wave's answers arrive in the order of their times, a third of them wait for a spare, and so the hosts' running median followed the slowest and tripled their patience.
For appeals, that median now rises by a quarter in a tick at most. In eight seeds the 99.8th percentile fell from between 94 and 116 ms to between 82 and 93. Real nodes still took up to 198 ms.
Appealing at once for all shards of a leader that has just lost one gained nothing, and was dropped.

**Cause.** A trace showed the same two parcels in every run, 0.3 s after the pause and long after the takeovers. Each had an answer that had overtaken its trigger, at its own home. That waits for a [check of the time](../ages.md), which needed an answer from every voter that the view had as working, or else took 140 ms.

**Fix.** Once three voters have answered, the last has 30 ms more, or twice their time. It has none in later checks, until it is heard again. In three alternating runs the longest wait after a pause fell from between 207 and 219 ms to between 102 and 112.

**Cost.** A late answer could now pass if four voters of five stood still together, and the fifth took between 30 and 140 ms to say so. Groups of three wait as before.

**Tests.** `TestAPausedVoterHoldsNoCheckOfTheTimeUp`, and `TestALateAnswerDoesNotPassAtAHomeThatStoodStillWithAllVotersButOne`, which fails if the last voter gets no time.

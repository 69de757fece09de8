# Two machines publish alone while the control group has no leader

**Found** by `TestRandomFaults`, seed 1177, at `d1372cb5`. It has since been [fixed](../pairs-ask-for-the-third.md).

Of four holders, the voter n3 had lost power and n4 was paused, so n1 and n2 committed alone. They were also the only voters left. Then n2 was cut off, and n4 woke. The leader, n1, proposed that n4 was up, could not commit that, and gave up.
The cut ended 80 ms later. The shard went on at once under its old view, and published a verdict on two disks 220 ms after that, though n1 had been hearing n4 for 340 ms.

**Cause.** Only a new view ends a pair, and that takes a leader, while a shard commits without one. Here the election is slow too: n1 has the longer log, but as the last leader it waits 400 ms before it stands.

**Not tried.**

- A voter could stand as soon as it hears another again. That would only shorten the gap, and it changes the timing of every election.
- The home of a pair could ask for the third itself, and hold its commits once that answers. That closes the gap, but stops a working shard for as long as there is no leader.

`TestTwoStopPublishingAloneWhileTheControlGroupHasNoLeader` scripts the case.

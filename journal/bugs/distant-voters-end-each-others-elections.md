# Distant voters kept ending each other's elections

**Found** by a tester with recorded runs. Five nodes had round trips of 200 ms, and the control group's leader was killed. A new one came after 2.2 to 4 s, posts waited 3.5 s, and some got 503.

**Cause.** Voters stood 40 ms apart and again after 100 to 300 ms, while an election takes two round trips.

**Fix** (`control/vote.go`, `control/distance.go`). The leader tells all nodes its round trip to a majority of the voters. They leave an election alone for two and a half of those, up to a second.
In the simulator the new leader then came after 0.7 s, and the longest wait fell from 3.5 to 1.9 s.

**A slower failover that it caused.** A tester of the fix gave only the leader slow links, and killed it with the first in line. The other voters were near each other, but had a leader after 1.6 s, where it had been 0.7.
A voter now waits one round trip for each that is ahead of it, and for a whole election only if it hears one stand. That case takes 1.0 s, and the loss of the leader alone takes as long as before.

**Cost.** Between distant voters, an election is up to 2 s later if the first in line can't win it, and up to 0.8 s if that one is gone.

**Still open.** An event usually takes 0.4 s there, so the failure still adds over a second. `TestKeysWaitUnderASecondMoreForADistantLeader` is expected to fail.
The steps that remain follow each other: the probe of the dead node, the change of the view, the shard's election and the commit.
The tester also saw that distance makes a host count as overloaded, which puts takeovers off. We left that, since a takeover waits for three usual commits and a probe, and would come no sooner.

**Test.** `TestDistantVotersLetEachOthersElectionsEnd` fails without the fix, and `TestNearVotersDoNotWaitLongForOneThatIsGoneWithADistantLeader` with its first form.

**Rerun.** On real nodes the new leader came after about a second, no post got 503, and the longest waited 2.1 to 2.3 s.

**Later attempts.** Over three seeds of the simulator, the longest wait is 1.88 to 1.94 s, where the open test allows 1.4. The loss of a node that does not lead already takes 1.24 to 1.34 s,
which leaves less than one round trip for an election that needs two. Hosts that appealed after a fixed 0.3 s waited 1.67 to 1.92 s. Leaving an election alone for only two round trips changed nothing.
Neither was kept. A fix probably has to let shards take over without waiting for the control group's election.

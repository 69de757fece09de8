# The simulator's ledger missed that a cluster had shrunk to two

**Found** by new seeds of the simulator: 9402733, one of 4,500. "n2 has cleared a verdict, and under 3 disks have it."

**How it showed.** One of three nodes was told to leave, and the power failed at the other two 30 ms later. All three then started again. The leaver got its seat back as a new member, cleared its tables and was sent a copy. Meanwhile two disks had the verdicts.

**Cause.** The check was wrong. An operator had shrunk the cluster to two, where a verdict need outlive only one machine, and the shard's past did have an epoch with two acceptors.
But the ledger learned of such times only from the views that nodes worked under, and the leaver was admitted again before any node had that one.

**Fix.** The ledger also notes when one of three is told to leave. Once a shard's past has an epoch with two acceptors, that excuses the verdicts from before that moment, as the view would have.
A first version excused them at once, and a reviewer found it less strict than the old check: in 400 seeds, 2 of 37 such leaves led to no view of two within 15 s.
Keeping the tables of a node that has left would avoid the copy. We left that alone, since the shard shows as under-replicated throughout.

**Test.** That seed of `TestRandomFaults` fails without the change, and passes with it. That holds at commit f500719, for both versions. Later changes gave the seed another course, on which it passes either way.

## Another seed

Seed 9426810 failed with "a verdict was published when 2 machines had it". The check was wrong here too. The third of three nodes had just been declared down, so two copies were enough.
A dump at the failure showed that the home had that view and the others did not. It had published in the very input that brought the view, and the ledger noted views only before each input.
The ledger now also notes the view as an iteration ends. At commit 536b9b9 the seed fails without that, and passes with it.

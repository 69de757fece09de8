# A link that slowed down left two disks publishing alone

**Found** by a review of loosened tests, and then by a tester on real nodes. Among three nodes, one link was cut as another turned 250 ms long. The node was called down although it ran, and 109 to 121 of about 130 published verdicts went with the other two disks.

**Cause.** Only the answer to a beat counted as hearing a node. Answers stopped for the new round trip of 500 ms, while the node's own beats stopped for only 250. [The observers' entry](../observers.md) had wrongly called that a pause, and had changed the test's timing.

**Fix.** Any beat or data frame counts, if the sender's last beat said that it gets word back (`control/beats.go`).

| option | finding |
|---|---|
| Count every frame, with no flag | On paper, a node that can only send would stay up, and stop every commit among three. |
| Count every frame for 2 s | On paper, that node would stop commits for 2 s in place of half a second. |
| A flag that follows answers | It would fall in the very case that it is for. |
| A flag that follows any word | Chosen. It falls one silence after a node turns deaf, and arrives with its next beat. |

**Cost.** A holder whose answers all take over 2 s stays up for 2.4 s, and makes a pair withhold verdicts for 10 s. After that it counts as failed. A node of format 4 never sets the flag, so it is judged by its answers alone.

**Test.** `TestAHolderStaysUpWhenItsLastLinkSlowsAsTheOtherIsCut` has the old timing, and failed in 10 of 10 seeds. The test with the later timing stays.

# A silent voter is replaced by joint consensus

**Problem.** A silent voter of five lost its vote one commit before its successor got one. Among three zones, any four voters have two in one zone, so that zone's loss in the gap left no leader.
The two events go together: a leader whose zone is being cut off takes well voters for silent ones. [One of 24 runs](bugs/a-quorum-in-one-zone.md) of a spreading cut ended so.

**Invariant.** Voters that are a majority before a replacement and after it are one at every step of it. So the group outlives any zone that both ends outlive, whether the silent voter is well or dead.

## Options

All but the first and the last were weighed on paper.

| option | finding |
|---|---|
| Remove first, as before | With a first draft of the random test, 5 of its 60 seeds failed. The model finds it in under a second. |
| Add first | Six voters outlive a zone only as two in each, so the zone with one voter needs a free node. If the silent voter is really dead, they also hang on a zone that the five did not. And after a zone's loss, they need the newcomer for a majority. |
| Swap the two in one change | A majority of the old five and one of the new need not meet. |
| Joint consensus | Chosen. Any three of the four that stay are a quorum, as they were, and so are two of them with both the others. |

The state lists six voters meanwhile, of which one `Goes` and one `Comes`. Raft's library has the rest. The replacement ends once the successor has the log on its disk, or has failed.

- **A restarted voter** needs enough disks of either five, since a commit is with a majority of both. To ask for both would wait for a voter that is dead. But the new five alone [can hide an election](bugs/former-voters-elect-a-leader.md).
- **The voter that goes may come to lead,** if it is well. It then hands the lead over.
- **Other changes are as they were.** A group of three adds first. So does a planned move, which can put three of six voters in one zone for a moment. Format 5 removes first, since its release can't read the new entries.

## Checks

| check | result |
|---|---|
| The model: five voters and a spare, with two rounds among any nodes and a write between them | 476,617 states, none broken |
| The same with one round, in which any node restarts with a whole, old or empty disk during the replacement | 12,727 states, none broken |
| `TestTheGroupOutlivesAZoneThatGoesWhileAVoterIsReplaced` and `TestRandomFaultsDuringAReplacementHideNoChange` | 1,000 seeds each |
| The simulator's `TestRandomFaults` | 2,450 seeds. We did not count how many have a fault during a replacement |
| Nine real nodes in three zones. A voter is paused, and once six vote, the leader's zone is killed | Five live voters after 3.2 to 3.3 s, in 4 of 4 |
| The same, but all are killed and started again | A leader and five voters after 0.5 and 0.6 s |

A search with a free round before the restart was too large, and we stopped it. One planted bug, which added and removed a voter in one change, had become a right replacement. It now swaps them with no joint step.

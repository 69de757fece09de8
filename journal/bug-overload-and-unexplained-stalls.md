# Overload's bystanders, and stalls that were never explained

Recorded by the project (R22, R41 to R49). We looked for them again after [the fix for stalled shards](bug-stalled-keys-hide-the-rest-of-a-body.md), with real nodes on three cores of a busy machine. None showed, so nothing was changed for them, and none counts as explained. Each case ran once.

| what | case | result |
|---|---|---|
| A light sender gets `inconclusive` in an overload (R22) | Twelve clients flood for 30 s, each with 30,000 events waiting. A light one sends pairs under `within: 5s`. | On 5 nodes all 175 pairs were satisfied, and the longest wait was 0.2 s. On 20 nodes all 75 were, and it was 0.9 s. |
| A crowded key in an overload (R41) | `TestCrowdedKeyMovesInAnOverloadedCluster` | It passes. |
| A shared key stands still (R42), and posts take over 5 s (R43) | 50 writers of one key on 19 nodes, while one or both of its holders are paused for 1 to 6 s. | 2,968 events and no mark. The longest post took 3.5 s, and the longest wait for an acknowledgement 6.3 s. |

R44 to R49 were not tried. They came with ten million monitors, at 100,000 events a second, or on dozens of machines.

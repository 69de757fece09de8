# A shared key stood still for 90 s

Recorded by the project (R42), on 60 machines. **It was not reproduced, and its cause is not known.**

| run | result |
|---|---|
| 50 writers of one key on 19 real nodes, with one or both holders paused for 1 to 6 s | 2,968 events and no mark. The longest wait for an acknowledgement was 6.3 s. |
| `rove load --shared-writers 50 --shared-rate 100` on 30 real nodes and four cores for 45 s. Six times, one node was paused for 3 s and another killed, half of those with their disks. | All 96,272 events were acknowledged, and no verdict was wrong, missing or inconclusive. The latest took 3.6 s. |

The simulator has [two stalls that outlast their load](clients-keep-a-shard-down.md), as this one did, and one of them is now fixed. We saw those only among hundreds of nodes.

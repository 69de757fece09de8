# Overload

**Problem.** One benchmark run, on a host that withheld much of its CPU, fell 88 s behind at 150,000 events/s.
Five nodes and the load on three cores, offered that rate for 5 s through 1,000 clients, showed a collapse that fed itself:
not finished after 170 s, and up to 1.1 GB a node.

**What fed it.**

- A node held up to 24 MiB, about 20,000 events. A slow node needed seconds for those, so hosts, homes and clients all sent them again.
- Each turn read as much from each of 200 streams as from each peer, though only peers bring the answers that make room.
- A stream that waited for room was not read, so nobody saw that its client had reconnected. Such streams held 618 MB in one node.
- Homes reported members that were only behind as stalled. They were replaced, and copied to: 84,000 epochs against 7,000.

## First try: less room (`ee26265`, taken back)

| one run each | result |
|---|---|
| streams read 64 KiB a turn and peers 2 MiB; streams dropped after 5 s without room; resending backs off; a member that answers in other shards gets five times as long | one run not finished after 75 s; another 29,000 events/s, p99 34 s, 153 `missing_event`, about 290 MB |
| the same, with 8 MiB of room | 54,000 events/s, p99 10 s, no bad verdict, about 135 MB |

A one-event POST beside a body of 50,000 events then got 429, the burst scenario dropped 32,861 events, and
`TestSlowFoldEndsOnABusyKey` failed. A fixed number also can't suit both a fast machine and 400 hosts on 25 holders.

## The design

1. **A host keeps a window of visits** (`host/window.go`), by the time from a commit to its answer. Other visits wait in a line at the host.
2. **Senders take turns at that line** (`api/budget.go`). The 24 MiB still bounds memory, and no longer sets the delay.
3. **A stream's frames are taken in pieces**, smaller the more streams wait. Every client hears from its node several times a second,
   so none reconnects, and a waiting stream holds 16 KiB. That made dropping streams, and a larger ration for peers, unnecessary.
4. **What is only slow is not repeated.** A host's timeouts grow by the time that commits lately take, except a slow fold's hold.
   A member that answers in other shards gets five times as long, as in the first try.

Weighed on paper:

| option | why not |
|---|---|
| time whole frames and bodies in `api` | One slow key makes every frame late. The host sees single commits, and the simulator can run it. |
| count events, not visits | 10,000 events of one stalled key would fill the window, though they cost one commit. |
| go by the quickest answer | The queue gathers at the slowest holder, and shards without it stay quick. A round is late if one commit in 32 is. |
| one fixed time for "late" | A slow disk or a distant peer would shrink the window to nothing. So the target grows as the window shrinks: 6 s over the root of its size, from 60 to 300 ms. |
| a window for each shard | Stalls would stay apart for free, but the smallest total is 1,024 visits for each host. |

## What the simulator changed

The first version already ran at capacity on real nodes. `World.ByteTime`, which makes simulated nodes slow, showed three faults in it.

| fault | seen as | change |
|---|---|---|
| A visit gave up its place after 200 ms, in case its shard had stalled. | 80 hosts on 5 holders filled the queues before any answer came to shrink a window. They collapsed. | Silence proves nothing. A visit gives up its place only when a later commit has overtaken it, and a silent window grows by four probes a round. Keys of a shard that the view shows as not serving need no place. |
| Visits were started after most of their 3.5 s had gone by in the line. | The same bytes, and goodput falling from 11,000 to 7,000 events/s. | In a crowded cluster they are given up unsent. |
| An idle window was 1,024. | Nodes good for 440 events/s each collapsed. | It is 256 times the share of nodes that hold shards, plus what the last round committed. |

Simulated time for an event, with few events in flight and with every sender's whole backlog submitted at once. No member was replaced.

| cluster | few | flood |
|---|---|---|
| 5 nodes, good for 2,100 events/s in all | 480 µs | 481 µs |
| 80 hosts on 5 holders | 89 µs | 97 µs |
| 400 hosts on 25 holders | 23 µs | 18 µs |

Without the change, neither case of `TestOverloadedClusterRunsAtItsCapacity` ends in a simulated minute.

## Real nodes

Five nodes, on a machine that other work kept at a load of 20 to 70. Single runs, with every verdict checked.
The first two rows are of the first version; the last gave 45,500 events/s and 108 MiB for the first row.

| nodes' cores | offered, events/s | acknowledged | largest node | verdicts |
|---|---|---|---|---|
| three, shared with the load | 150,000 for 5 s, library | 44,000 | 110 MiB | all right |
| the same | 250,000 for 5 s, HTTP | 44,000 | 130 MiB | all right |
| two | 100,000 for 7 s, and one node killed | 25,000 | 105 MiB | all right |
| one, good for 23,600 | 50,000 for 21 s | 20,000 | 113 MiB | 11,562 of 145,173 inconclusive |
| the same, with `--pending-timeout 2m`, later | the same | 15,000 | 110 MiB | all right |
| the fourth row, without the change | the same | stopped acknowledging | | |

Below capacity nothing moved beyond the noise. Three alternate runs on six cores, before and after: 87, 97, 94 and 92, 94, 94 thousand events/s
at full speed through the library; 141, 147, 124 and 128, 141, 149 over HTTP.
With one rule and 40 processes, p99 was 8.5, 11.1, 7.2, 5.8 and 6.9, 11.2, 8.5, 9.7 ms at 33,000 events/s, and 50, 75, 51, 41 and 63, 67, 37, 43 ms at 100,000.
The audit's kill, deaf and burst scenarios, once each, gave like waits and no drop. With a stuck disk, other keys waited at most 118 ms before and 205 ms after.
Our guess was that no commit was prompt enough to count as overtaking, so now any that is in time does; one more run then gave 62 ms.

## A stall that lasts

With no control group there is no failover, so a dead node's shards stall for good. `TestLastingStallDelaysNoHealthyKey` offers
one host up to 5,000 new keys a second, and sends the stalled ones again. The table has the longest simulated wait of a healthy key.

| cluster | healthy new keys | no window (`2a34841`) | window | with silent shards set aside |
|---|---|---|---|---|
| 5 nodes, 1 dead | 40% | 6 ms | 6 ms | 6 ms |
| 12 nodes, 5 dead | 9% | 6 ms | 377 ms | 176 ms |
| 5 nodes, 1 dead | 3% | 5 ms | 717 ms | 216 ms |

In every run the later half of the keys waited under 7 ms. We had expected worse, but once a healthy key gets through, it overtakes the rest.
The harm came while none did, since four probes in 300 ms seldom hit a healthy shard.

A host now notes which shards owe it an answer (`host/silence.go`). After 100 ms their further visits leave the line, and take no place
from other keys. A full window that hears nothing also probes at every tick. The difficulty is that the start of an overload is silent too.
These are the times for an event in the flood of 5 slow nodes, where few events in flight take 490 µs:

| visits to silent shards get | flood |
|---|---|
| (before the change) | 481 µs |
| half a window of their own | 622 µs, which fails the test |
| the same, without the probes at each tick | 686 µs |
| eight places of their own | 545 µs |
| places only while the window has room (chosen) | 545 µs |

So the shorter wait costs these very slow nodes 11% over a flood of 8 s. With 80 hosts on 5 holders it was 95 µs, against 97 before.
Eight places did as well, but stalled shards could fill them and keep out a healthy shard that is silent only because of one slow key. That was weighed on paper.

Five real nodes on two shared cores, in alternate runs of `onemachine overload`, acknowledged 45, 49, 43 and 26 thousand events/s before,
and 45, 44, 35 and 25 after, with every verdict right. The last pair had 1,000 clients, and the others 200. In the run of 35 the load's own CPU
for an event rose by a quarter too, so the machine was probably slower. A loss of a few percent can't be ruled out.

## What is left

- **Senders that fall more than `--pending-timeout` behind cause inconclusive verdicts**, as in the fourth row, where the backlog was 45 s.
  Turns are equal, so a quiet sender's event arrives at once, while the busy sender's event that it follows is still waiting.
  The contract fixes that timeout, and a node does not know the age of what waits at a sender.
- Simulated nodes good for only 150 events/s each still collapse under their first window.
- When more than nine keys in ten stall at once, the others wait about 200 ms, once. Without a window they did not wait.

To see it: `go run ./bench/onemachine overload http-overload`.

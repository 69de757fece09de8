# Hops through the home

## The problem

A host used to call a monitor from its last host, which the sender's token names. [The simulator had shown little between that and asking the home](direct-hops.md), so the direct way was kept.
But simulated machines are never slow. On 64 real one-core machines, some of which lost half their core to their hosts, the median time to a verdict was 13 ms and the p99 was 75.
A verdict then needs six machines to be prompt: its host, the last host, the home, two more keepers and the subscriber's node.

## Method

Speeds on such machines change from minute to minute, so two runs can't be compared. A scratch build had a switch for each option, and all nodes moved to the next option every 2 s by their clocks.
Each verdict's time went to the option that was on when it fell due, and the first 0.3 s of each turn were left out. The machines were in three zones, with a round trip of 2 ms.
Six load machines sent through the client library, and checked every verdict.

## The options

Each row has about 21,000 verdicts, from seven turns in a run of 110 s at 16,000 events/s. Packets are those in and out of the nodes' machines for each event, the senders' included.

| option | even depots: p50, p99, ms | packets | uneven depots: p50, p99 | packets |
|---|---|---|---|---|
| call the last host | 12.4, 68 | 14.1 | 17.3, 164 | 14.7 |
| **ask the home, and don't tell the last host** | 11.6, 51 | 13.3 | 13.6, 72 | 13.3 |
| ask the home only when somebody waits, and tell the last host | 13.6, 97 | 15.1 | 15.8, 119 | 15.0 |
| send each awaited entry to a spare at once | 11.8, 64 | 14.9 | 15.7, 99 | 15.2 |
| the home and the spare together | 11.3, 75 | 14.0 | 13.3, 79 | 14.0 |
| count a leader late after two medians, and ignore the peers' peaks | 13.2, 71 | 14.8 | 15.7, 109 | 15.0 |
| never count a member as late | 12.7, 102 | 14.0 | 16.2, 137 | 14.2 |
| rest 2 ms between iterations | 20.8, 88 | 13.5 | 23.8, 117 | 13.4 |

A p99 from seven turns is rough: the third row should be about as good as the first. But the second row was best in every column of both runs, and it is the only one that saves packets without a wait.
The request, the grant, the commit and its answer now share one connection, so TCP acknowledges them in passing. A hot depot is no longer called for the monitors that leave it.
And about one call in eight had missed, since the monitor had gone on to a concurrent branch, which cost a third crossing.

We feared that it would lose where events follow each other closely, because the home hears of a commit one crossing later than the last host has it. It did not:

| 40 s, 12,000 events/s | call the last host: p50, p99 | ask the home |
|---|---|---|
| events of a parcel about 5 ms apart (`--live 60`) | 18.0, 132 | 15.3, 93 |
| about 25 ms apart | 12.0, 74 | 11.5, 70 |
| most events decide, at 8,000/s | 12.5, 59 | 11.7, 56 |
| hops never return | 12.0, 64 | 11.5, 51 |
| HTTP, which always asked the home, so only the notice differs | 19.6, 160 | 16.9, 114 |

On five nodes that share eight cores we could not tell them apart. Three pairs at full speed took 25.0, 22.4 and 24.3 µs an event with calls, and 26.3, 22.6 and 27.2 without. HTTP, whose path hardly changed,
differed as much. At 33,000/s they took 98, 97 and 94 µs against 95, 97 and 93.

## The choice

Every hop goes through the home, and calls are deleted. `aa33896` is the last commit that has them.

- **The last host is still told,** so that it can free its copy, but the notice waits for the next frame to that node. Without any notice, four or five commits in a hundred were refused, against 0.3.
- **A host asks the home if the event's past is not in its copy.** The token's hint did that at first, but this works for HTTP too. With both, 0.7 commits in a hundred are refused.
- **The hint has one use left.** A host that sees a takeover tells the last host, whose deferred commit may be waiting for the old leader. A test of exactly that failed when the calls went.

Sending to a spare at once is not built. It costs 5% more packets, and gained nothing that we could see beside the chosen option.

## Options weighed on paper

| option | finding |
|---|---|
| UDP for requests and their answers | It would spare TCP's last acknowledgement, about a fifth of all packets. It needs its own encryption, repeats and a test of each firewall, for a cost that is large only on a tunnel. |
| Deferrable commits through a grid, in bundles | At 250 events/s a node, three levels and 50 ms would halve the frames. But the home would hear of a commit 150 ms late, and a deciding event at the next host would wait for it. |
| Letting the answer to a deferrable commit wait for another frame | TCP then acknowledges the commit in a packet of its own, so nothing is saved. |

## Monitors still go to their events

The home only hands the state on. A scratch build of `c5e75dd` counted the events that were folded anywhere but at the node that they were sent to. In one run of Kestrel on five nodes at 33,000 events/s,
that was 1,880 of 1,495,686, or 0.13%. None was among the last 570,000, so they probably came while the load sent the parcels' past all at once.

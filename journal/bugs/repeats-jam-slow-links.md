# Five large posts jammed a healthy cluster

**Found** by a tester of copies and links. Five nodes with links of 50 Mbit/s each got one post of 3.8 MB. No node acknowledged a small event 20 s later. One run took 100 s to end, and sent 2.9 GB.

**Cause.** A host repeated each commit after 0.4 to 1.9 s, although the last copy was still in its own queue. A home likewise answered each repeated request with another copy of the state. Only messages of 2 MiB were spared. Beats [waited in the same queue](catching-up-gets-a-node-called-down.md), so views changed, and each change had everything sent again.

**Fix.** Nothing is sent again while its last copy is queued (`routing/queue.go`). The transport counts the bytes that each link has taken and delivered, and the router turns that into a waiting time.

- A host adds that time to its timeouts for repeats ([and at first for appeals](an-appeal-that-receded.md)), and three times as much again, up to 3 s. That needs no record of single messages, so it covers small ones too.
- The router drops a message of 4 KiB or more whose copy still waits. It does so for every kind, since the node that asks again can't see the queue of the one that answers.
- A link that is full and delivers is not taken for cut.

The same run now sends 185 MB, and is over before the small events come.

**What went wrong.** With the host's timeout alone, 3 of 6 seeds repeated grants. Comparing whole messages then still missed commits in 5 of 40 seeds, since each repeat has a new time. Commits are now compared by version and epoch.

**Cost.** Large messages other than commits and log entries are hashed. A busy link takes a system call in each tick. A request that is lost just after a link was full is repeated some seconds later than before.

**Test.** `TestLargeEventsJamNoSlowLinks` gives the simulator's machines slow uplinks, and fails any large commit or grant that is sent while its last copy waits.

## The spares were the rest

**The test then passed in the first stream partly by luck.** It failed in 9 of 15 streams, and each failure that we looked at had five nodes and events of 100 KB. Every jam that we timed ended by itself.

- In eight streams a queue was left after 20 s. A host can't see the home's queue, so it repeats commits that have arrived, and it appeals against a leader that is only busy.
- In two, a commit was sent again while its copy waited. In the one that we traced, that was after 45 ms. The router lets that pass for 50 ms, since the copy may have arrived without TCP saying so.

We timed 60 bursts of that size with each of these changes. A run has two bursts, which are 10 MB of events.

| change | median | longest | sent in a run |
|---|---|---|---|
| none | 12 s | 22 s | 90 MB |
| a large commit doubles its wait, by up to 3 s | 11 s | 27 s | 90 MB |
| it is never repeated | 12 s | 30 s | 81 MB |
| hosts never appeal | 11 s | 21 s | 83 MB |
| no appeals, and the wait doubles | 11 s | 23 s | 81 MB |
| no appeals and no repeats | 11 s | 18 s | 72 MB |

So most of the time goes on the log's own entries, which are 54 MB at best. No change that could be kept shortened the longest by much, and none was kept.

We had taken those entries for the floor. Counting the bytes by kind showed that the two other keepers need 10 MB for a burst, and that 27 to 44 were sent. On a full uplink every keeper is late, so both spares stood in, and they need whole states.
An [earlier try](../a-cut-that-spreads.md) had kept them out while *all* of a leader's links had queues, but a link to a spare has none until it is used.

Spares now stay out while frames wait for both other keepers of a whole shard (`replication/leader.go`). One slow keeper still gets a stand-in. Two that are cut off together wait for the view or a detour.

| 24 bursts | s | the log's entries, MB |
|---|---|---|
| before | 9 to 21 | 27 to 44 |
| no spares at all, as a bound | 4 to 11 | 10 to 15 |
| **none while both keepers' links have queues** | 4 to 11 | 13 to 22 |

The test then passed in 30 streams of 30, against 9 of 12 just before. The router still lets a repeat pass for 50 ms, which none of those showed.

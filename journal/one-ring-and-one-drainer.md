# One ring, and one drainer

## The problem

An event lay in its process's memory until a thread had sent it. A script that signals a program just after 20 emits lost 348 of 640 events over four languages, with no mark, and a lost last event is a silent pass.
Each cure so far was a signal handler, an alarm or an exit thread, and those had begun to harm the programs that they watched. Batching, retries, failover and stalled keys were also written four times.

**The invariant: an emit's only output is a record in a file on tmpfs. That file and its header suffice for anyone to deliver it, any number of times.**

A prototype had already shown that a ring loses none of the 640, and that a socket write in the emit can't do the same: nothing is safe before the connection, and a killed TCP writer with one unread answer delivered 634 of 10,000.
This entry is about what the prototype left out. [The format](../docs/reference/ring.md) has the result. Options without figures were weighed by reasoning, and not built.

## The choices

| question | chosen | lost, and why |
|---|---|---|
| How does a drainer know that a writer is dead? | The writer listens on a Unix socket. A refusal means death, and the open connection is also the line for questions, polls and errors. | Node.js has no locks. A lease was refused on another user's file. A PID means nothing in another namespace. The last close shows in inotify only to a drainer that was running then. |
| How does an idle drainer wake? | inotify on the file. Node.js rings by writing at all, and the others write one byte if the drainer has asked. | The prototype's polling took 2% of a core. Node.js and Java can't make a FIFO, and any user could read a shared one's bells. Node.js writes to a socket only from its loop. |
| How does the file grow and wrap? | Numbered blocks in slots, which are used again oldest first. | A fixed circle must be allocated whole, which took 18 ms for 8 MiB, or else touches every page in turn. Files of segments make a system call for each. A jump record can't grow a ring that has already wrapped. |
| What if a stalled key holds the oldest record? | The drainer has the writer append it again, as a log is compacted. That is one frame in each library. | One position alone lets a stalled shard fill the ring with answered events. Keeping the stalled ones in the drainer's memory loses them at its death. |
| One stream for a drainer, or one for each ring? | One for each ring, even within a node, over a socket pair. Quotas, claims and the roll call then work as they did. | A shared stream would batch better, but one user's burst would take all others' quota. |
| Who drains a Go program? | Its own goroutine, until it dies. | The same code costs the same in the node, and would lose the early second node and `OnAck`. |
| How is a dead neighbour adopted? | Its file goes to a node as it is. | Reading it would put the reader in four languages. |
| Who may read a ring? | Its owner, and the group of a setgid directory that the drainer owns. Programs never make the shared directory. | If the first program made it, that user could read the others' events. Modes of 0666 with secret names keep a drainer from listing them. |

The proof of a token is an HMAC of the process's name, so a ring never holds the token. The node finds which of its tokens fits, and the ring's stream then ends with that token like any other.

**A loss needs no mechanism of its own.** The [roll call](roll-call.md) knows each ring by name until a drainer says that it has finished. A drainer that finds a gap, a cut file or blocks that were in memory delivers the rest, and leaves that word out.
The roster then gives the name up, as it does when a ring dies with its container, and the node stores a drop notice for it under the built-in entity `rove.process`.

At first that gave false alarms. Four Python and Node.js programs ran for a minute while one was killed about twice a second, and a node or the agent was killed or paused every 6 s. No run lost any of its 21,000 to 32,000 verdicts.

| version | false verdicts of a vanished process, by run | cause |
|---|---|---|
| first | 0 with a node, 1 with the agent, 4 with pumps | A second drainer of a finished ring gave its name again, and ended without finishing it. |
| a finished ring stays so | 1 with the agent, 1 and 0 with pumps | The only node that had been told was killed within a second. |
| the end is also a stored note, which a node looks up before it gives the verdict | 0 with a node, 0 with the agent, 0 and 0 with pumps | |

## Moving records safely

Moving was the hard part, since a drainer may die at any point of it.

- A copy keeps its first position, its **origin**. A flush waits for origins, and room is freed by positions.
- An event that resumes a key may now lie before the copy of the key's earlier event. So a new drainer that inherits moved records reads as far as its predecessor had, and sorts by origin before it sends any.
- Notices that go into a filter, and notes that are merged, become one item. It takes the place of the one that lies first, so none of the others is free before it is safe.
- A writer doesn't know of the drainer's filters, so it can't add `lost-context` to the key's next generation. Adding that in the drainer would change the event's digest, and a repeat would conflict. The drainer sets `unsure`, which the digest leaves out.

The random test kills drainers, breaks streams and stalls keys under a ring of 32 KiB. I wrote it after the drainer, and it passed at once, so I planted bugs.

| planted | seeds that fail, of 6 |
|---|---|
| no holding of `resumes` | 6 |
| a flush that ignores moved records | 6 |
| no reading ahead after a death | 4 |
| merging into the last item | 0, so it has a test of its own |
| no `unsure` | 0; `TestRefusalIsADrop` covers it |

## What it costs

`go run ./bench/emit -for 3s` ran three times for each commit, alternately, on 32 quiet cores at 50,000 events a second. These are the ranges.

| node, goroutines | median µs, `5ca7c795` | `4a15a501` | p99.99 µs, before | after |
|---|---|---|---|---|
| up, 1 | 1.2 | 1.4 to 1.5 | 328 to 469 | 418 to 594 |
| up, 64 | 1.3 to 1.5 | 1.6 to 1.7 | 475 to 2,703 | 528 to 627 |
| frozen, 64 | 0.9 to 1.0 | 1.5 to 1.7 | 239 to 438 | 610 to 954 |
| dead, 64 | 0.8 to 1.0 | 1.3 to 1.6 | 180 to 231 | 651 to 741 |

So Go's library gains nothing in speed. With its node up, an event takes 9.2 to 11.5 µs of CPU, where it took 7.8 to 9.8. The prototype's 4 µs had its drainer in another process.
In the same runs, `client-full` of `bench/onemachine` gave 196,000 to 237,000 events a second before, and 219,000 to 265,000 after. Other changes lie between those commits too, and I claim no gain.

An agent with 20 idle Python rings was not scheduled once in 10 s. With 200 events a second in each, it took 108 µs an event, on a machine with a load of about 90.
Each event there costs a bell, a write and an answer, so the libraries' saving has largely moved to the drainer. Reading all rings once in a beat would share those.

Appending takes a lock, which the old intake did not. A writer with no lock leaves holes at a kill, which can't be told from damage. On a machine with a load of 100, 96 of 120,000 emits from 64 goroutines passed 1 ms, against 36 before.
At first the drainer prepared the next slot. It sleeps between dials, so in an outage each emit that began a block allocated it under the lock. A goroutine of the ring's does that now.

## Wrong guesses

- I first told writers to hold notes and filters back until the last ones were settled. One stalled key would have stopped them for good. The port to the other languages then showed that writers need no batching of notes at all, if the drainer merges them.
- I put the furthest read position in the field from which a pump resumes, which would have left a gap after any move. It has a field of its own.
- The drainer made filters of refused notices, as the library had. The node already does, so that went.
- I evicted keys in the emit, since nothing holds them for an answer any more. That allocated, so the drainer does it.

## Old libraries

Nodes refuse a stream without `Rove-Notes`, which is every client up to `bb9736ec`, and take no unsplit filter any more.
The code that keeps and reads unsplit filters stays. The first three releases stored them, and they last for up to `--retain-idle`. The only safe way to do without them is to take each for a filter of all keys,
which marks every key of its entity at the upgrade. The tests of stored disks rightly forbid that. It can go with the last release that opens those disks directly.

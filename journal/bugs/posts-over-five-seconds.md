# Posts were answered after more than 5 s

**Found by.** The project's audit (R43): 66 posts took 6 to 8 s at a load over 100, and one took 5.3 s beside paused nodes. Testers saw up to 8.8 s under faults on crowded cores.

**Cause.** The node's clock for a post began when it had read the body, and then allowed 4.4 s. Any time in the socket came on top: while the process was paused or starved, while the connection waited to be accepted,
and behind an earlier request on the connection. Two pipelined posts to a stalled key took 8.8 s. A post that left the express lane also began its time again.
We read the rest of the path. The waits for room, for the quota, for the rules' confirmation and for the core all have a limit, and the trace log drops what it has no room for.

**Fix.** The node asks the kernel when the connection's last byte arrived (`TCP_INFO`), and counts the 4.4 s from then. That also covers the wait for room. A body still gets 0.2 s once it is read.
The express lane asks only after 0.2 s, so a prompt post costs it nothing more.

**What stays.** A process that does not run for 5 s can't answer in 5 s. More bytes on the connection, such as a later pipelined request, make a post look younger. Systems other than Linux count from the read.
The first runs can't be repeated, so it is an inference that this was their cause.

**Cost.** One system call for a post outside the express lane.

**Test.** In `TestTimeInTheSocketCountsTowardsAnAnswer` a post that had waited got all 4.4 s again without the fix.

**Rerun.** Five real nodes were paused, a post was sent, and only its node was woken 2.5 or 4 s later. The 503 came after 6.0 and 7.5 s, in the express lane and outside it. All four now come after 4.4 s.

## Retry storms on saturated cores

A tester's recorder saw late answers in 4 of 90 runs, at a load of about 100. We ran two of those plans again with ten busy loops on each core, and had the recorder ask the kernel when each post left and its answer came.

| plan | the recorder | late by its own clock | longest on the wire |
|---|---|---|---|
| power cuts | starved with the nodes | 892 | 4.1 s |
| pauses of all nodes | starved with the nodes | 12,367, of which it gave 7,980 up unread | 4.5 s |
| power cuts | on cores of its own | 13 | 4.5 s |
| pauses of all nodes | on cores of its own | 5,736 | **7.7 s** |

So most of what was seen was the recorder, which read its answers up to 4 s late. The last row is real, and **it is open.** All 5,709 posts that were late on the wire were sent within 7 s after a pause of their node, nearly all on new connections.
We infer that they stood behind the thousands that had come during the pause, each of which the node still accepts, parses and takes in.

## Four attempts that failed

Three real nodes shared one core with 15 busy loops. A sender on another core opened 1,000 connections a second to one node, each with a post of 8 events, during a pause of 6 s and for 4 s after it.
The table counts the posts that were sent after the pause, about 5,900 in a run. Each figure is one run on a busy machine.

| change | late posts | longest |
|---|---|---|
| none | 220 | 9.7 s |
| a post that has waited 4.4 s gets 503 with its body unread | 46 and 684 | 5.4 and 6.1 s |
| a small post that has waited 1 s must wait for the quota, as a large one does | 292 and 438 | 7.7 and 7.4 s |
| that, and 429 with the body unread after 3.6 s while others wait for the quota | 1,233 | 8.8 s |
| both of those, and a queue of 512 connections in place of 4,096 | 662 of 9,472 | 9.1 s |

None kept the bound, so none was kept. We infer that such a node can't even accept and refuse connections as fast as they come. A shorter queue moved waiting into the connect: the longest post took 14.2 s with it counted.

The first came closest, and has two faults. No post after the pause got 200, where 86 had. And a timeout waits for a refused event only if the core has seen its key,
so refusing unread could give a false `overdue` for an event that reached its node in time. We saw that in the code, and did not run it.

With posts of 50 events, which always wait for the quota, 600 a second and 10 busy loops, the unchanged node answered all within 4.7 s.

**Test.** `TestANewPostIsAnsweredInTimeAfterAPause` is expected to fail: a new post is answered after 6.1 s. A sleep stands for the cost of taking a post in.
Accepting and refusing cost nothing there, so the first attempt passes it. A fix must also be tried on starved processes.

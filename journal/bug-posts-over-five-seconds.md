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
We infer that they stood behind the thousands that had come during the pause, each of which the node still accepts, parses and takes in. It could refuse those unparsed, and queue fewer connections. There was no time to try either.
`TestAPostWhoseTimeIsOverCostsTheCoreNothing` is expected to fail. It shows that wasted work, and not the lateness itself.

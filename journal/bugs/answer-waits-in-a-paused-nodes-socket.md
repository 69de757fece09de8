# A timely answer in a paused node's socket was overdue

**Problem.** A node was paused for under 3 s, and answers reached its sockets 1 s before their deadlines. On new HTTP connections 10 of 10 were `satisfied`. On kept-alive ones, and from the Go client, 10 of 10 were `overdue`.

**Cause.** Only the `net/http` path asked the kernel when a request had arrived. The express lane and streams spared that call, and stamped events when they were read.

**Fix.** They ask once their poller has gone 100 ms without an iteration, and for as long again, up to a second. A busy node thus makes no further call. All 30 are now `satisfied`.

**Left.** The kernel gives the time of a socket's last byte. If a client goes on writing into the pause, its earlier events count from its last write, which can only make them `overdue`.

## Why the rest stays

**A client that writes on.** We tried to date each byte by `SO_TIMESTAMPNS`, with a read and with a peek of one byte. After two writes that were 2 s apart, both gave the first byte the time of the second, since the kernel joins the buffers.
So take two runs. In one the answer is written in time and another event 2 s later. In the other both are written late. The node wakes to the same bytes and the same stamp, and must not pass the second.
A time from the client would not help. It says when the answer was written, and a slow link may have delivered it late.
`TestATimelyAnswerCountsThoughItsClientWritesOnIntoAPause` is still expected to fail.

**A node that has long been cut off.** In one run it has refused a timely answer, and in the other it is dead and no answer exists. The home hears the same in both until the cut ends, and must give the second its timeout within a bound.
So for any bound, a longer cut makes the first `overdue`, and a verdict is final. A longer lease only moves that line. `TestATimelyAnswerCountsAtANodeThatHasLongBeenCutOff` is still expected to fail.

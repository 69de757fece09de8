# A timely answer in a paused node's socket was overdue

**Problem.** A node was paused for under 3 s, and answers reached its sockets 1 s before their deadlines. On new HTTP connections 10 of 10 were `satisfied`. On kept-alive ones, and from the Go client, 10 of 10 were `overdue`.

**Cause.** Only the `net/http` path asked the kernel when a request had arrived. The express lane and streams spared that call, and stamped events when they were read.

**Fix.** They ask once their poller has gone 100 ms without an iteration, and for as long again, up to a second. A busy node thus makes no further call. All 30 are now `satisfied`.

**Left.** The kernel gives the time of a socket's last byte. If a client goes on writing into the pause, its earlier events count from its last write, which can only make them `overdue`.

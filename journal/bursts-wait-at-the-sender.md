# Where a burst waits

**Problem.** Ten times a node's load for 10 s must cost no drop and bounded memory.

The starting design had events wait on disk, in the trace log, and monitors summoned under a credit limit. We did not build that.
An event that is only in an unsynced local log can't be acknowledged, so its sender must keep it anyway. A second copy on
disk would free nothing at the sender, and would need a reader and an index on the hot path.

Instead a node takes events in as fast as the cluster commits them (`overload.md`), and holds at most 24 MiB. Past that a stream is not read and a POST gets 429, so the excess waits in
the sender's buffer. The trace log is written for `rove explain` alone.

This holds only while a node can take the burst's rate, or the sender's buffer can hold the excess. A burst beyond both ends in
counted drops, where a log on disk would have ended the same way, since the sender's buffer is the limit in both. The measured burst is in
`docs/operating/performance.md`.

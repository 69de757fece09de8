# Verdicts expire while they wait in a reader's buffers

**Found by.** A second tester of the connectors. It is open.

**How it showed.** A forwarder with a slow receiver worked through 30,000 verdicts, past their retention of 20 s. Left alone, or with another node killed, it
delivered them all. When its own node was killed, or it was restarted, it got 410 at once, after 8,357 and 6,415, and sent its notice of a loss.

**Cause.** This was read, and the test agrees. A home keeps verdicts from the place that the feed has sent. What lies in sockets and in the reader's queue
counts as read, and expires. A break then takes the reader back to a cursor before that.

**Ways that were not built.** A node can't see how far a reader has got. Keeping the last megabytes for every follower would double the retention of a quiet
cluster. The likely fix is for readers to confirm their cursors.

**Test.** `TestAVerdictThatWaitsInAReadersBufferIsKept` (internal/tools/forward) is expected to fail.

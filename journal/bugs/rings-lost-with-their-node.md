# A machine that was lost with its node lost its rings silently

**Found by.** A tester of the clients.

**How it showed.** Four programs and the node beside them were destroyed, each with one undelivered event. No `*` verdict came, whether the node stayed away or returned with an empty disk.

**Cause.** Only that node's disk had its senders' names. Its heirs got them only at a planned leave, and not even then if the node had no shards, and was gone within a tick.

**Fix.** A node sends the names to its two heirs when they change, at most twice a second, and every 10 s. An heir that sees the node down, gone or displaced asks for them as for its own missing senders, and reports those that nobody has found within the pending timeout.

**Options that we rejected.** One verdict for the node would come for every node that fails, though its senders had all moved. Heirs that also wait for these senders would hold up settling for one that had finished since the last copy.

**Cost.** A process that named itself in the node's last half second gets no verdict, nor one whose node is lost with both heirs. A program that can reach only a node which is down for the pending timeout gets one, as if it were cut off.

**Tests.** `TestASenderThatIsLostWithItsNodeIsReported` and `TestASenderIsReportedThoughTheWillOfItsNodeIsLost`.

# A few events with no rules stopped a whole topic

**Found by.** A later tester of the clients and connectors.

**How it showed.** 129 waiting events kept over 7,100 of 20,000 violations from being found.

**Cause.** Each held its whole batch against the sender's memory.

**Fix.** Each event owns its memory.

That left a bound: once the waiting events themselves took 64 MiB, the source waited. So once a node refuses an entity, a topic's further events of it go to a file with no name, and come back in their order when one is acknowledged.
Only the first such batch of each partition stays open. It holds the offset, so a restart finds the events in the topic, and the file needs no sync.

**Other ways.** Leaving them in the topic means reading it again, perhaps after the other entities' events have expired. Those would count twice. This was only weighed.

**Cost.** More allocations, and up to 64 MiB of memory for each entity with no rules. The file takes at most half of its disk's free space, and then the source waits. No finite machine can do without such a bound, unless it drops events or reads them again.
The offset still stands while events wait, so a restart reads all records since then again. It [sends only what waited](ruleless-record-pinned-a-cursor.md).

**Test.** `TestEventsThatWaitForRulesHoldUpNoOthers`, `TestNoAmountOfEventsWithNoRulesStopsASource` (100 MB, which are then judged in their order) and `TestASpoolKeepsItsOrderThoughItsDiskFails`.
`TestEventsWithNoRulesThatFillHalfTheDiskStopNoSource` is an expected failure for the bound.

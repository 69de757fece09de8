# Other traffic hid a record's wait in a paused node's socket

**Found by.** A tester of the connectors and files.

**How it showed.** A connector's node was paused for 2.5 s while the topic went on. Twenty answers that took 4.2 s all passed `within: 3s`.

**Cause.** [The earlier fix](frozen-node-prolonged-a-records-deadline.md) added the wait in the connector to the wait since the arrival. But the kernel gives the arrival of a socket's last byte, so nobody counted the time between the two.

**Fix.** A connector's writes carry its monotonic clock. The node compares each with the quickest of the last minute or two, and adds the difference to the wait that each event states. That wait then ends at the event's arrival, whatever held it up. No two wall clocks are compared, and the monitor is unchanged.

**Other ways.** These were only weighed. Counting from the start of the pause makes timely answers `overdue`. A connector that stops writing until it is answered lets one slow key hold up all. The events' own times of sending need no new frame, but a step of the wall clock would look like a wait.

**Cost.** About 10 bytes for each write, and a new kind of frame, which only a node that offers it gets. A delay that every frame has for two minutes is not counted.

**Test.** `TestOtherTrafficHidesNoWaitAtAPausedNode` and `TestAStatedWaitEndsAtItsArrivalThoughClocksDrift`.

**A mistake in the fix.** The connector counted from after its check of receipts, and the node from its hello. A tester stalled that check for 2 s, and 40 of 40 timely answers were `overdue` up to 20 s later.
Both now count from the hello. `TestAStreamsClockCountsTheCheckOfReceipts` stalls that check for a second, and saw a clock of 0 without the fix.

# A frozen node prolonged a record's deadline

**Found by.** A tester of the clients and connectors.

**How it showed.** A connector's node was frozen for 4 s. Orders that were placed as that began, and paid 3.5 s later, passed `within: 1s`.

**Cause.** The triggers were sent at once, so they were not backdated. They then lay in the node's socket, and their time ran from when it woke.

**Fix.** [A record's wait](a-connectors-short-wait-prolonged-deadlines.md) includes the time from its arrival at a machine to its fold. If the sum passes half a second, the monitor treats the event as backdated.

**Other ways.** Only taking that time off the deadline would make a timely answer `overdue` if it had waited behind its trigger.

**Cost.** Such a trigger's `overdue` takes at least 5 s. Time on a link was still not counted, which was [a bug of its own](busy-socket-hid-a-records-wait.md).

**Test.** `TestALiveConnectorsWaitAddsNothingToADeadline`.

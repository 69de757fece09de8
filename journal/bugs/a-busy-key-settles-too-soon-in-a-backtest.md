# A busy key's doubt settled too soon in a backtest

**Found by.** A tester of the archive.

**How it showed.** A key got 6,000 events while the cluster waited 10 s for a sender. Under the same rules, a backtest gave `satisfied` and `violated` for two `unordered`.

**Cause.** A backtest saw that a sender still held an event only by that event's age, and looked at most 4,096 events ahead.

**Fix.** An event that is older than half of its entity's `settle` gets a second record, which is sorted to the time of its emit. So the judge knows of the delay before any doubt that it can hold up.

**The other way.** A window that grows while a doubt is pending would keep a pending timeout's events of the busiest key in memory.

**Cost.** One small record in the temporary file for each such event.

**Test.** `TestADoubtWaitsForASenderHoweverBusyItsKeyIs` (internal/tools/archive).

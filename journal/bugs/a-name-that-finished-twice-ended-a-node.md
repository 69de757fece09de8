# A name that finished twice ended a node

**Found by** a tester of doubt and deadlines.

**How it showed.** In a cluster that was an hour old, a stream said 66,000 times that one name had finished, and all three nodes panicked. A worker of a Python pool said that four times a second.

**Cause.** The list of ends had an entry for each, and their times were in a map by name. Dropping the oldest entry deleted the time of all others, which then looked an hour old, until the list was empty.

**Fix.** Each entry has its own time, and a name is forgotten only with its latest entry.

**Cost.** Up to 1 MiB more for a full list.

**Test.** `TestANameMayFinishAnyNumberOfTimes`.

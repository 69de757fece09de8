# An origin supplied the commits' times

**Found by** a tester of the connectors (sources-5).

**How it showed.** A session with a replication origin logged one time for all its commits, so answers that were 6 s late passed `within: 2s` on a backlog.

**Cause.** The reader trusted the time, and ignored the message that names an origin.

**Fix.** Such a commit is dated by the last look before it, and as unknown if the next look came over half a second later. Without that bound, all commits during a freeze of the connector would have one time again. Taking all such times for unknown would make every deadline on a live subscriber `overdue`.

**Cost.** On a backlog, deadlines that such commits start are `overdue`. Otherwise their times are right to within half a second.

**Test.** `TestAnOriginsCommitTimePassesNoLateAnswer` and `TestACommitIsDatedOnlyByLooksJustBeforeAndAfterIt`.

# The expiry of a verdict hid losses and new matches

**Found** by a tester of long keys and a tester of the core, on real nodes.

**How it showed.** A long key lost an event shortly before its old `*` expired, and was then `live` with no verdict. One that had lost its state passed a second `closed` once its `*` had gone. After a `never` violation had expired, five new matches showed nowhere.

**Cause.** A monitor gives one `*`, and one verdict with no trigger for each rule. That was enough while those lasted as long as the key. Expiry by age then renewed only the `*`, and only for causes that were yet to come. A marked monitor gave most waiting events no timeout at all.

**Fix.** The state has the time of its latest cause, and gets the next `*` at once if that is within the retention. Every waiting event has a timeout. A monitor that lacks events stays `inconclusive` in a lookup, and is marked by each event that could match one of them with no trigger to say so.
A rule whose verdict with no trigger expires looks for matches again, so cuts keep the facts of a decided `never` rule (`monitor/marks.go`, `shard/shed.go`).

**Rejected.** Keeping the old `*` until its last cause is old would keep every later verdict too, since their chain may have no gap. A flag with no time would give a second `*` for any two timeouts in one burst.

**Cost.** A marked state has about 10 more bytes, and its waiting events cost their home a timeout. A busy key that has lost an event gets a `*` in each retention. The time of a cause and the renewal of rules need format 5.
A rule whose verdict expired before that is not renewed, and the facts that an earlier release dropped for a decided rule match nothing.

**Tests.** `TestACauseBehindAnOldMarkGivesTheNext`, `TestALossOutlastsItsMark` and `TestARuleIsBrokenAgainOnceItsVerdictHasExpired` failed without the fix.

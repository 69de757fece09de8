# An event from before a connector's first start misled a later trigger

**Found by.** It was a known issue.

**How it showed.** `paid -> not first -> handled` was satisfied, though a record lay between the two.

**Cause.** The event's match was stored as sure, since no connector was known then.

**Fix.** From format 5 on, a search doubts such a match when it reads it. No state changes.

**Cost.** None that was measured. A verdict that was given before the first start stands: until then, a connector looks like none.

**Test.** `TestNoMissingEdgeFromAConnectorsEventTurnsAVerdict` and `TestAnEventBeforeItsConnectorsFirstStartMisleadsNoLaterTrigger`.

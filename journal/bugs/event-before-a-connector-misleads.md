# An event from before a connector's first start misled a later trigger

**Found by.** It was a known issue.

**How it showed.** `paid -> not first -> handled` was satisfied, though a record lay between the two.

**Cause.** The event's match was stored as sure, since no connector was known then.

**Fix.** From format 5 on, a search doubts such a match when it reads it. No state changes.

**Cost.** None that was measured. A verdict that was given before the first start stands: until then, a connector looks like none.

**Why that verdict can't be mended.** Take `when: handled, require: first`, and two runs in which a program emits `first` and `handled` for key Q, and then `handled` with no past for key P.
- In one, P's `first` is a record, which the program has read and does not name. Its connector first reaches the cluster at some time T.
- In the other there is no Kafka, and P has skipped the step.

Until T, the cluster has the same rules and the same three events. The second run must give `violated` at some time, and T can be later than that. A verdict is final, so the first run gets it too.
An `inconclusive` in both would take that verdict from every `require` in every cluster that has no connector.

A later reader looked for holes in this, and found none.
- Key Q rules out doubting only the types that no event has had.
- A program that names its record is in neither run. With no connector, real nodes gave its event `inconclusive` with `missing_event`, beside Q's `satisfied` and P's `violated`.
- A field in the rules would tell the runs apart, but only for a user who writes it. Without it the two runs remain.
- A connector's start here means its announcement, which follows its first answers from the brokers. The manual now says which line of its log to wait for.

**Test.** `TestNoMissingEdgeFromAConnectorsEventTurnsAVerdict` and `TestAnEventBeforeItsConnectorsFirstStartMisleadsNoLaterTrigger`.

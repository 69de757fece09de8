# A client's backlog can outlast the wait for refused events

**Found by** a tester of the operator's tools, with [the nodes' half](refused-in-an-outage-is-overdue.md). It is still open.

**How it showed.** Three of five nodes were down for 40 s under 1,850 events/s. With the nodes' fix, a cluster that had five cores marked nothing, in one run with each library.
With four such clusters on those cores, all twelve runs gave `missing_event`, on 73 to 742 of about 17,000 keys.

**Cause.** A starved cluster needs about 9 s for the backlog, and a timeout waits 6 s past the last refusal. Refused events take turns in a client, so the oldest may come last.

**Attempts.** Both were made in both libraries, ran beside the unchanged ones, and were taken back.

- Sorting the stalled events by age whenever they began to go through left 0 to 98 such keys, against 91 to 742, and five of six runs still had marks.
  It also restarts the turns, so the events of a shard that stays down could starve those of another.
- Sorting them only once until all have had a turn can't starve any. It gained nothing: 144 to 243 keys, against 73 to 246.

A home could instead go on waiting while refused events keep coming back. That was not tried.

**Test.** `TestTheOldestRefusedEventsGoFirstAfterAnOutage` shows the order in the Go library, and is expected to fail.

# Answers that a lone node had refused came back to `overdue`

**Found** by a tester of [the fix for refusals in an outage](refused-in-an-outage-is-overdue.md). Two nodes of three were down for 14 s, and timely answers were retried at the third. Up to 91 of 200 keys got `overdue`.

**Cause.** A node that hears no peer answers `not_ready` without reading the events, so its host knew of no refusal to report.

**Fix.** Each round of the health check that a node has spent alone counts as a refusal for every shard.

**Cost.** Timeouts fire about 5 s later after such an outage, even if no event was sent in it.

**Test.** `TestADeadlineWaitsForEventsThatWereRefusedUnread` failed while the host ignored the node's notice. The simulation has no health check, so only the tester's script covers that call.

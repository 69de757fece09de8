# Returning machines did not hand over the monitors that only a deadline kept

**Found** by a tester of the operator's tools. Three of five nodes returned after `rove recover`, with 44 keys that were past `--retain` and had an open `expect`. All 44 lost their published violations, and got no mark.

**Cause.** The leader took an offered monitor for expired by the time of its last event alone. The sweep spares one that has a deadline, but an offer did not carry that.

**Fix.** An offer has the deadline. Such a monitor's retention counts from the last verdict that it could have had, by its own deadline and by [the longest `within`](marking-ends-before-a-long-within.md).
That was [too wide](handover-counts-other-entities-withins.md) and [incomplete](handover-stops-at-a-tombstone.md).

**Rejected on paper.** To take every monitor with a deadline would bring verdicts back long after they had expired.

**Cost.** One more field in a message of format 3.

**Tests.** `TestAMonitorWithADeadlineIsHandedOverPastItsRetention` failed without the fix. In a rerun of the tester's script, every key was marked and kept its violation.

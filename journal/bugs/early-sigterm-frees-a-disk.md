# A node that had no view said that it had handed everything over

**Found** by a tester of the operator's tools, at `4e200e32`.

A machine with verdicts from before a recover got SIGTERM while it opened its disk. It logged `handed everything over`, and about 40,000 violations went with three such disks.

**Cause.** With no view it counted no tables, and a count of zero cleared the error that it had not been admitted.

**Fix.** With no view it counts all its tables: see [the rule for disks](../when-a-disk-may-go.md).

**Test.** `TestANodeWithNoViewDoesNotFreeItsStrays`. The tester's own case kills the nodes once they show as `left`, which now comes after the handover, so it no longer reaches this path.

# The audit now and then missed the planted bug in the fence

**Found by CI,** which refused a submission: `TestAuditFindsPlantedBugs/no-fencing` ran the `pause` scenario on nodes that acknowledge a deposed home, and the audit passed.
The same commit had passed before. On a busy machine the audit then passed in 2 of 18 runs with the bug. The others broke 60 cases or more, so the bug either showed plainly or not at all.

**Cause.** The audit was right: in those runs nothing went wrong. The planted bug matters only if a home that wakes from its pause still believes that it leads.
The test already held the new view back for that. But a backup may take a shard over within the epoch, with no new view, and its entries then wait in the paused node's socket.
The home reads them, steps down, and never meets the fence. We read this from the code, and did not trace a run that passed. The fix below bears it out.

**Fix.** The test has a second patch that is no bug, `lost-challenge`: a member that leads loses the messages of a later ballot, as the network may. So it learns that it is deposed only from the fence or from a view.
The scenario, its load and the required exit codes are unchanged, and the audit must still pass with both patches and no bug.

**Result.** With the bug, the audit failed in 16 of 16 runs, each time for more than one promise. Without it, it passed in 8 of 8. A run with the bug can now take five minutes, since the audit waits for a cluster that never recovers.

**Test.** `TestAuditFindsPlantedBugs/no-fencing`.

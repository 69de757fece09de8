# Go found no listener under a partial /proc

**Found** by a tester of the fixes to the rings. Under systemd's `ProcSubset=pid`, a Go program distrusted its node's directory, and kept its ring where the node could not open it.

**Cause.** It read `/proc/net/tcp`, which such a mount lacks.

**Fix.** It reads `/proc/self/net/tcp`, as the other libraries do.

**Test.** `TestAListenerIsFoundWhereProcHasOnlyProcesses`.

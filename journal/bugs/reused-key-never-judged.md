# A key that was used afresh was never judged

Found by a tester of the clients.

**How it showed.** After the cluster had forgotten a key, the same process emitted on it again, and got `missing_event`.

**Cause.** The client evicted keys only by count, so it went on with its old source's numbers.

**Fix.** A key that was idle for longer than the retention in the node's hello starts under a new source, as an evicted one does.

**Cost.** Go's `Emit` reads the clock. Each such return adds a source to a monitor that is still there.

**Test.** `TestAKeyThatTheClusterMayHaveForgottenStartsAnew` got number 2 of the old source without the fix, and its twin in `clients/node/test/edges.test.ts` failed.

**Rerun.** The unpaid release was violated, as it should be.

# A command's post waited 7 s for a silent machine

**Found** in [a long run](../five-hundred-million.md) in which machines were destroyed.

**Cause.** A machine that is gone resets no connection. Only the limit of a whole call ended the post, and that must cover a slow commit.

**Fix** (`apiclient/silence.go`). While a post of `Send` waits, its node is asked for `/readyz` every 0.5 s. If it gives no answer at all within a second, and another node is ready, the post moves on.
That happens once in a `Send`, so that a slow link can't keep a post from ever ending. A shorter limit for the call would have left nodes that are only busy.

**Cost.** A post that waits causes two small requests a second. A second silent machine in the same `Send`, and calls other than posts, still take 7 s, or 2 s if they need a new connection.

**Test.** `TestSendSoonLeavesASilentMachine` waited 7 s without the fix. `TestSendStaysWithASlowNode` and `TestSendGivesUpEarlyOnlyOnce` guard its limits.

**Rerun.** One of three real nodes was frozen under `rove emit`. The command of `4e200e32` waited 7.0 s, and this one 1.5 s, twice. The 300 events had one verdict each.

**A command's first call** still waited 7 s for each silent machine, as a tester of the operator's tools found. So an answer that `rove emit` was given in time was `overdue`. The check that a node answers is now watched like a post.
`TestACommandsFirstCallSoonLeavesSilentMachines` failed without that, and the tester's script takes 1.6 s.
Any other call still waits 7 s if its machine falls silent later (`TestACommandsLaterCallSoonLeavesASilentMachine`, expected to fail). No fix was tried for those.

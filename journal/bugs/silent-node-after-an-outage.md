# After an outage, a silent node held a client up for 5 s

A tester of the clients read this in the code, and left it as a lead. A client promises to leave a silent node after about a second.

**Cause.** Each failed round of the nodes doubles the time that a dial gets, so that a slow cluster is still used. Dials went one after another.

**Fix.** Both clients keep the long timeout, and start a dial to the next node after each second of it. The first stream wins.

**Test.** In `TestSilentNodeHoldsUpNoOtherAfterAnOutage`, and in its counterpart in `stalled.test.ts`, the client waited for the silent node's dial to fail without the fix. There was no script, and we did not try it on a real cluster.

# A recovery that had failed was carried out later

**Found** by a tester of the operator's tools, at `4e200e32`.

`rove recover --yes` exited with 2 at a node that waited for its upgrade. It ran once a peer started, and cost a rule and every key's past.

**Cause.** A call that had timed out stayed in the loop's queue.

**Fix.** No call begins once its caller has given up, whatever it is for. The same mistake was one level down: a node that paused while it listened founded the group after its call had failed. A recovery now ends with its call.

**Tests.** `TestACallThatWasGivenUpIsNeverRun` and `TestARecoveryThatFailedInAPauseIsNotCarriedOut`. The tester's own case now succeeds at once, since [a waiting node takes the command](upgrade-raises-disks-too-soon.md).

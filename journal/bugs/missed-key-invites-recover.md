# A node with an old cluster key advised a recovery, and accepted it

**Found** by a tester of the operator's tools, at `4e200e32`.

One of five nodes missed a change of the key. Its status named no key and advised `rove recover`. Once it had the new key, the cluster took its old view: a rule was gone, and all keys had `state_lost`.

**Cause.** The transport knew that the others answer and refuse, but only founding asked it.

**Fix.** The transport remembers refusals by the address that was dialled. While a member's address refuses, the status names that cause and gives no such advice, and a recovery fails, also one that is already listening. A stranger who dials in does not count, or anyone could block a recovery. Nor do a backup's addresses, where the live cluster may be running.

**Tests.** `TestNoRecoveryGivesUpNodesThatRefuseThisOne` and `TestANodeThatIsRefusedAdvisesNoRecovery`.

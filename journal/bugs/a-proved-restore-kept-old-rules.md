# A restore that a cursor proved left the old rules in force

**Found** by a tester of the core. A cursor showed an undeclared restore, and the keys were marked. But repeated events were taken, and 50 of 50 violations became passes under the older rule. So it went if an operator declared the restore before `rove upgrade finalize`.

**Cause.** The rules were doubted only at a founding, and at a declaration in format 6.

**Fix.** A node's report of a loss now says whether rules may have gone too: always for a cursor, and for a returning node if it had rules that the cluster lacks. The view keeps the time of its last doubt, so many reports of one loss ask for one confirmation.
The price is that a reader's cursor can stop intake until an operator acts. Only a cursor that the cluster has signed can.

Doubt no longer waits for format 6, only until no node runs `5a0151f3`. That release skips the fields, so it would take events, and as the leader it could not end the doubt.

**Tests.** `TestARestoreThatACursorShowsHasTheRulesConfirmedOnce`, `TestAVoterThatReturnsWithLostRulesHasTheRulesConfirmed`, and `TestARestoreBeforeTheUpgradeIsFinalized` under `-released-binary`.

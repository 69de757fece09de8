# A put let a wrong settled verdict stand with no mark

**Found by** a tester of the core's judgements (doubt-11) and a recorded run (ledger-4). A doubt settled, a put for existing keys renamed, changed or removed the rule, and the earlier event then came. No key was marked.

**Cause.** What a settled verdict had relied on was kept under its rule's name, and only a present rule of that name that sought the event's type could mark. The same went for a rule that was withdrawn, put on trial, or left behind by a key that could take no new rules.

**Fix.** A live rule with no live heir leaves its debt to the key: the facts that its verdicts relied on, and the types that it sought. An event of such a type beside such a fact marks the key. A withdrawn rule keeps its own, and goes by the type alone. See [the decision](../what-a-put-must-keep.md).

**Cost.** A record that needs format 7, so a put before finalize still drops the debt. Guards are not kept, so an event that the old rule's guard would have passed over marks the key too. So does an event beside the fact that has waited with a type which no present rule names.

**Test.** `TestAKeyAnswersForTheSettledVerdictsOfARuleThatIsGone` and `TestNoPutHidesAWrongSettledVerdictOrKeepsAnOldWait` failed without it. The random test's first histories gave 300 settled verdicts and no wrong one, so they showed nothing. It now has flows whose beginning lags, and a quarter of the settled verdicts are wrong.

# One doubt for all rules

**Symptom.** On a key of 40,000 events, adding an `until` rule with `mode: shadow` turned a real `expect` rule's `overdue` into `limit`, and gave the key a `*`. A rule of another set did the same.

**Cause.** A cut had one bound for the open instances that might have lost an answer. Any rule that ran out of room raised it for all.
The test of shares had only `require` and `expect` rules as neighbours, whose losses were already their own.

**Fix.** The bound is kept by rule, and follows its rule through an adoption (`TestARuleThatLosesAnswersSpoilsNoOthersTimeout`).

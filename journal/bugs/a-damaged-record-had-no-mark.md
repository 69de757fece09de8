# A damaged record had no mark

**Found** by a tester of the rings. One changed byte left a violation with no verdict and no `*`, and other programs' later doubts ended as `unsure`.

**Cause.** A ring that had lost a record answered no roll and never finished, but showed life, so it was never given up.

**Fix.** [The ring changes its name](../a-ring-changes-its-name-at-a-loss.md).

**Test.** `TestEachLossAbandonsANameAndTheRingGoesOn`.

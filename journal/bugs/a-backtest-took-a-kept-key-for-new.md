# A backtest took a key for new that the cluster had kept

**Found by** a tester of the first fixes of format 7.

**How it showed.** A lagging reader kept a monitor past both of its retentions, so the cluster found a shipment paid. The backtest began a new life, and gave `violated`.

**Cause.** It guessed a key's rebirth from the retentions.

**Fix.** [An event's number](../archiving-what-was-stored.md) above 1 shows that its monitor was kept. Number 1 alone begins no new life, since a backtest should keep the history that a cluster has lost.

**Test.** `TestAKeyThatTheClusterKeptForLongerIsNotTakenForNew` was expected to fail. Its recording now has the numbers that nodes log.

**What is left.** A second reader found that the first recording still fails. An event has no number if its first answer was lost, another host folded it, or `13add524` logged it. `TestAKeptKeyWhoseEventHasNoNumberIsNotTakenForNew` is expected to fail.

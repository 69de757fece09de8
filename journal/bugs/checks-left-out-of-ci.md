# CI left out the checks of the checkers, and some checks had been loosened

**Recorded by the project** (R52, R53 and R55).

**Left out.** CI ran neither the upgrade tests, nor the log's mutants, nor the audit's planted bugs, nor the race detector on `contrib/`. It now runs all four. That was needed: one mutant had already stopped applying, because the line that it replaces had changed.

**A limit that was raised.** A steady sender beside a flood was allowed 150 ms in the simulator, and then 400. It waits up to 228 ms today. The test keeps 400 as a hard limit, and has 150 as one that is expected to fail.
No fix was tried. The longer wait came with the fair queue, whose predecessor lost the cluster its capacity to hosts that had no light senders.

**The audit's excuse for intact monitors.** After both holders are destroyed, a monitor whose lookup is unchanged needed no mark. Such a monitor now also counts as spared, and gets one more event. So it must be judged in full, and any mark on it fails the audit.

**Not changed.** After three members of a shard are destroyed and an operator recovers, the audit still allows marks and lost verdicts on that shard's older keys, as the contract does. On five nodes that is every shard.

# Deadlines and expiry miss some events that reached a node in time

Open. These limits were left by the fixes for [held events](bug-deadlines-run-while-rove-waits.md) and for [the full history](bug-rules-history-full-for-good.md). A second tester showed each in a test, not on real nodes, and tried no fix.

- **A node that is cut off** can't report what it holds, so the hold gets `overdue` (`TestNoDeadlineFiresWhileACutOffNodeHoldsItsEvent`). A home would have to hold all deadlines while any node is silent.
- **A flooded node** reports its admission queue only once that has waited for 0.4 s, and deadlines have a slack of 0.1 s (`TestNoDeadlineFiresWhileAFloodedNodeHoldsItsEvent`). Naming every waiting key fed overloads when it was tried.
- **A shard that is down** hears of no refusal. If the retention runs out meanwhile, and its sweep comes before the sender's next try, the key gets `expired` (`TestAMonitorOutlastsAnOutageThatHoldsUpItsEvent`).
- **Versions that monitors use** can't be freed, and they all travel in the view, which must fit one frame. Past 8 MiB of them a large change gets 413 (`TestNewRulesFitBesideAllThatMonitorsUse`).

# A stopping node's refusals held their keys for two seconds, and not six

**Found by** a tester of senders and deadlines.

**How it showed.** Timely answers got 503 from a node that was restarting, and were stored at another 3.3 s later. 28 of 35 were `overdue`.

**Cause.** Heirs repeated the node's last word only while the others waited for that node, which is 2 s. They also stopped once it was back, though its new process knew nothing of the keys.

**Fix.** Heirs hold the keys and shards that a last word names for the whole lease. Other keys wait no longer than before.

**Cost.** The lease runs from the node's stop, so a key that it had refused earlier is held for up to 6 s more.

**Test.** `TestAnAnswerThatAStoppingNodeHasRefusedHoldsItsKeyForTheWholeLease`.

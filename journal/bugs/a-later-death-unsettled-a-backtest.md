# A process that died later unsettled a backtest's doubts

**Found by** a tester of this round's fixes, before their release.

**How it showed.** Ten doubts settled before their triggers came, and an idle process was killed afterwards. Under the cluster's own rules, a backtest gave 20 `unsure` for 10 `satisfied` and 10 `violated`.

**Cause.** [A loss](a-backtest-settles-beside-an-unheard-sender.md) covered the two pending timeouts before its verdict, although the process was heard for half of that. A doubt that settles before its trigger leaves no verdict to say so.

**Fix.** A loss spares each doubt that was due 2 s before the process was last heard, which its verdict tells. Trusting the cluster's decided verdicts instead would say nothing of other rules, and would need all verdicts parsed.

**What is left.** A process that dies within about 3 s after a doubt is due, or before that, still holds it, although it may have answered the roll. So does one whose service's name is so long that the message lacks the time. A process that shows life while it can't deliver counts as heard, unless the cluster's verdicts say otherwise.

**Test.** `TestNoDoubtSettlesBesideALoss` (internal/tools/archive).

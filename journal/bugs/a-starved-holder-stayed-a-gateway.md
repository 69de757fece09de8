# A starved holder stayed a gateway

**Found** in runs on 400 and 500 machines, where holders that had lost half of their cores went on forwarding over 100,000 messages a second.

**Cause.** A node was slow only if its longest wait was three times that of most others, and at a peak all have long ones. No more than an eighth of the holders could be slow.

**Fix.** Each node also reports the sum of its ticks' delays, without the longest (`control/waits.go`). [The journal's entry](../starved-holders.md) has the rule, its figures and what it does not cure.

**Cost.** A holder whose own work fills its loop looks the same, and the others then get that work. So the rule needs eight holders, and names a quarter of them at most.

**Tests.** `TestStarvedHoldersAreCalledSlowWithinSecondsAndByTurns` fails without the fix. `TestOnePauseInARoundIsNoStarvation` guards the other side.

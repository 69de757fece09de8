# Some homes never got a tick's budget first

**Found** by a tester who read the code. It was not shown on a cluster.

**Cause.** A tick visits all homes, from a start that moved by 31. With 341 homes, as on each of three nodes, only 11 of them ever came first, and with 31 homes only one.
While more timeouts are due than the budget allows, the others waited for those before them. No home was left out otherwise. Handovers after `rove recover` had the same order.

**Fix** (`shard/budget.go`). The start moves by a prime above the largest number of shards.

**Test.** `TestEveryHomeGetsTheBudgetsFirstInItsTurn` fails with 31.

# Go programs stopped lending their rings

**Found** in [an hour of the shop](../an-hour-of-the-shop.md). The two Go programs that ran for all of it lent their rings for the last time in its third minute. That loses no event, but [costs a quiet program several times the CPU](../lending-a-ring.md).

**First cause.** Each loan that soon ends doubles the calm that the next one needs, up to 16 s, and any look off the beat began that time anew. A roll call hurries a drainer, and a cluster with steady doubt calls one twice a second.
Only a long loan makes the time short again. A smaller shop on real nodes had gaps of 41 s with doubt, and of 8 s with none.

**Second cause.** A program kept only the first drainer's offer. So an agent that started before its predecessor had stopped was never lent the ring, in two runs of two. The first cause's test found this, by failing in one run of 16 after that fix.

**Fix.** The time counts while the program is on its first node and not busy, and it need only be on the beat when the loan begins. So a program that flushes often can get a loan every 16 s, which its next flush ends.
To tell a roll's hurry from a flush's would have taken one more state. The program also keeps all offers, and takes the oldest.

**Tests.** `TestRollCallsKeepNoClientFromLending` and `TestARingIsLentToADrainerThatCameBeforeTheLastOneLeft`.

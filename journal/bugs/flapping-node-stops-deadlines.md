# One flapping node stopped every deadline

**Found by** a tester of the core (core-6). With one of five nodes frozen for 0.8 s in every 1.8 s, none of 400 deadlines of 3 s fired in 25 s, although events were acknowledged all the while.

**Cause.** A new home fires no deadline for 2 s, so that events which waited out the failover arrive first. Every new epoch began that grace afresh, and any member that goes or returns begins an epoch.
Takeovers within one epoch were already limited to one grace in 10 s, but epochs were not.

**Options.** Applying the same limit to epochs would be one line. But a real failover within 10 s of another would then get no grace, and a trigger whose answer waited at a host would get a false `overdue`.

**Fix.** `shard/grace.go` counts the time for which the node has really served the shard, over any number of epochs. A deadline fires during a grace if 2 s of service have followed it.
Ticks count only while the log is committing, and a gap between two ticks counts as two ticks at most, so a frozen home earns nothing. Marks for drop filters and resets go through the same timers, and were held up in the same way.

**Cost.** While a node flaps, a deadline can come after 2 to 4 s of service.

**Test.** `TestDeadlinesFireWhileAMemberFlaps` pauses or kills each of the four roles. All eight cases stayed `pending` without the fix. The tester's script now has all 400 deadlines after 8 s.

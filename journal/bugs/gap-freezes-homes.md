# One missing event froze the homes in turn

**Found by** a tester of the engine (engine-5). 9,000 events waited behind 15 with wide clocks, and other keys waited for seconds, again and again.

**Cause.** For each waiter that timed out, the home read all edges of up to 16 others to word a message, also when no verdict would carry it.

**Fix.** The message is worded only if it is used, each waiter's edges are read once for a round of deadlines, and a round stops after a bounded amount of work and goes on with the next commit.

**Test.** `TestAGapIsLookedIntoOnceForAllItsWaiters` counts work, not time. The old code, given the same count of edges, did 54 million units against a bound of 1.8 million.

**Rerun.** Other keys waited under 0.1 s at all three nodes.

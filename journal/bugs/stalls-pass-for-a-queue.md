# Stalls passed for a queue

**Found by** a run on 500 crowded machines. At 500,000 events a second the median verdict took 2 s, while the holders were 60% idle. The median commit took 120 ms and one in a hundred over 700. The median host had 77 operations in flight, and 250 waiting.

**Cause.** A host cut its limit whenever one commit in 32 was late, so that the queue of one slow holder would count. But a commit crosses up to ten machines there, and one of them often stands still. So the limit settled where its target met the 97th percentile, which no limit shortens.

**The options.**

- *The home says how long the commit waited there.* Its queue is mostly in sockets, in its disk and at its followers, where it can't be told from a stall on the way.
- *Count a late commit only if its shard was already known to be late when it was sent, or if a quarter are late.* It cured the stalls, but let a true flood run higher: `TestOverloadedClusterRunsAtItsCapacity` failed in 3 seeds of 4.
- *The same, but count all late commits unless most took under half the target.* **Chosen.** A queue that all share moves the median, and one that a few shards share stands. The flood's figures were then within 1% of the old ones in seven seeds.

It holds from 32 nodes on, like the ferry. Smaller clusters behave as before.

**Tests.** In `TestPassingStallsInALargeClusterLeaveAUsefulLimit`, 60 simulated nodes each stand still for a tenth of the time, and three get 1,500 events a second. The longest wait was 3.2 to 5.5 s in four seeds, and is now 1.0 to 1.7 s in eight. `TestALargeClustersLimitFallsOnlyForADelayThatStands` has the rule itself.

**What is left.**

- The run on real machines was not repeated.
- With stalls of up to a second, the first variant still fell behind by 6%.
- Hosts still carry for each other, seven frames an event in that run. Carrying by holders alone had a worse 99th percentile at 100,000 events a second, 494 ms against 284. With no hubs it was 216 there, but the median at 500,000 was 3.1 s against 1.8. Each is one noisy run.
- A simulated holder that alone is far too slow for its share gathered a queue that grew for the 5 s that we watched, with the old rule and the first variant alike. Its operations seem to be overtaken before they can count as late.

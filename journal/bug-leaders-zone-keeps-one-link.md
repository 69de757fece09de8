# Shards stall when the leader's zone keeps one link

**Found** by a tester with recorded runs, and **still open**. `160ee38` has it too.

**How it showed.** Among nine nodes in three zones, the leader's zone was cut off, but for one link from the leader. Between 7 and 14 of 64 shards showed as lost, and a post waited over 40 s, until the cut healed.
`rove status` advised `rove recover`, which is wrong during a cut. Nothing was lost. It showed in 4 of 5 runs, and not with that link cut too.

**Likely cause,** from the logs alone. The leader reaches everyone by a detour, so it stays leader, and it hears its own zone, so those nodes stay up. The others would need two detours to reach them, and their shards are never moved. No fix was tried.

**Test.** `TestShardsGoOnWhenTheLeadersZoneKeepsOneLink` is expected to fail: 79 of 300 keys wait on one of its four seeds. A first version, with one seed, one sender and no events during the cut, did not show it.

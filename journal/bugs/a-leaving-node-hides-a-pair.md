# A leaving node hid that two machines published alone

**Found** by `TestRandomFaults`, seeds 1641 and 2177, at `d1372cb5`.

Of four holders, one was down and one was leaving. A leaving node takes no new seat, so the shards committed on the other two. When the cut ended, they went on alone for over 200 ms.

**Cause.** A node that two others need as their third is pinged every 50 ms, and is up at its first answer. Any other must answer steadily for 250 ms. `circle.needs` counted the leaving node as a third, and so took the slow way.

**Fix.** It counts the holders that stay. `TestALeavingNodeDoesNotDelayTheThirdCopy` fails without that.

`circle.few` and `withoutHeard` made the same mistake, which was [fixed later](leaving-holders-call-a-third-down.md).

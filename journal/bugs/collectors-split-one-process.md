# Two Collectors split one process

**Found by.** A tester who followed public reports about other products.

**How it showed.** Each Collector wrote its own `host.name` over spans with one `service.instance.id`. In `rove replay`, an order that was charged first was violated.

**Cause.** Any differing attribute outweighed the instance's id. A child that seemed to be in another process then cast doubt only on its parent's end.

**Fix.** An equal id with another host or pod marks the trace. At first the id outweighed those, which [let a violation pass](shared-instance-id-ordered-two-pods.md). A child elsewhere that may have been waited for also casts doubt on its siblings, and on its parent's own events.

**Cost.** More of such a trace is inconclusive without `--calls`.

**Test.** `TestOneInstanceOnTwoHostsNeitherPassesNorFails` and `TestASiblingOfAChildElsewhereMayFollowIt` (internal/tools/replay).

# A zone that was removed while down kept the status failing

**Found** by a tester of the operator's tools, at `4e200e32`.

`rove node remove` said that a lost zone's nodes had left, and `rove status` went on exiting with 1.

**Cause.** A removed node stays down in the view, and a node that is down counted for its zone.

**Fix.** A removed one does not, and is forgotten like any other.

**Test.** `TestAZoneWhoseNodesWereRemovedNoLongerCounts`.

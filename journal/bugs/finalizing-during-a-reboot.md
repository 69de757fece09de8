# An upgrade was finalized while an old node rebooted

We followed the manual on six processes under an audit. Five had the next release, and the sixth stopped for a planned restart with the old one and 615 seats.
`rove status` then advised `rove upgrade finalize`, which succeeded. The node came back, could not join, and left 615 shards short of a copy until it got the new binary. Nothing was lost, but the step can't be undone.

The cause was that only working nodes had a say in the common format. Now a node that is down has one too while the cluster expects it back, which is while it has announced a restart or still has a seat.

Counting every node that is down lost on paper, since each vanished short-lived machine would then need `rove node remove` before an upgrade could end.

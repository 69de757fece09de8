# Departed nodes made a small cluster count as a large one

**Found by** a tester of the fixes for cut links.

**How it showed.** Thirty nodes with `--no-shards` joined a cluster of three, and left again. When a link was then cut just before some deadlines, 69 of 240 timely answers were `overdue`. After 28 such nodes, none was.

**Cause.** Only clusters of up to 32 nodes call the roll. The size came from the view, which lists a departed node for an hour.
The reminder gap had the same mistake. In the simulator, after 300 departures, events beside a cut link waited 1.7 s among five nodes.

**Fix** (`env/headcount.go`). The roll call counts the nodes that work, since it asks no others. The reminder gap also counts those that went down in the last 30 s.
An overload gets nodes declared down that go on sending, and the gap must not shrink just then.

**Cost.** Each node counts the list once for each view, and once a second.

**Left as it is.** The control group still takes its large form, with a ring and slower pings, when it lists over 32 nodes. That form works at any size, and the leader does ping nodes that are down.
Among distant nodes, its failovers can be slower, since a ping then goes through a third node only once an answer is owed.
The host's pace, the relays and the feed's window also go by the list. They only share out work under load.

**Tests.** `TestDepartedNodesLeaveTheRollCallOn` and `TestDepartedNodesSlowNoDetourAndNoFailover` failed without the fix, both for nodes that left and for nodes that were killed.

**Rerun.** On real nodes, none of the 240 answers was `overdue`.

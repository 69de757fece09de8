# A node that starts late made timeouts fire early

**Found** by the tester of the last recorded runs. Of nine nodes the five voters were killed, and the others 3 s later. The voters started first. Keys that were sent between the two starts got `overdue` after 10.2 s, with `within: 11s`. `160ee38` does it too, by 1.4 s.

**Cause.** A working node moved forward to any sender that was up to a second ahead, also one with its time from its disk. Deadlines that were set before came early by that step.
A node that was cut off while the others restarted quickly did the same, with no late start.

**Fix** (`control/clock.go`). Any node's word now settles only 50 ms, which is half of a deadline's slack. Beyond that the leader's time counts, as it already did beyond a second.
A node that is up to a second ahead learns so by a round trip. If it is starting it goes back, and otherwise it runs at half speed until the cluster has caught up.

**Not chosen.** Ignoring only senders that are starting would have missed the node that was cut off. And the late one would have brought its time along as soon as it was admitted.

**Cost.** A node whose messages from the leader are over 50 ms late asks for the time, at most every 10 s. The timers of a node that slows down take twice as long, for up to 2 s.

**Tests.** Without the fix, cluster time gained 0.54 s in `TestALateStarterMovesNoTimeForward`, and 0.3 s in `TestASurvivorOfAShortOutageMovesNoTimeForward`. In the tester's script, none of 506 timeouts is early now.

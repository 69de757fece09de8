# A node that starts late makes timeouts fire early

**Found** by the tester of the last recorded runs. Of nine nodes the five voters were killed, and the others 3 s later. The voters started first. Keys that were sent between the two starts got `overdue` after 10.2 s, with `within: 11s`. `160ee38` does it too, by 1.4 s.

**Cause.** `hearTime` in `control/clock.go` moves a working node forward to any sender that is up to a second ahead, also one that is starting and has its time from its disk. Deadlines that were set before come early by that step.

**Still open, and no fix was tried.** A working node could take no step from a starting sender, and a starting one could take a working node's time outright, even if that is a little earlier.

**Test.** `TestALateStarterMovesNoTimeForward` is expected to fail. In it, cluster time gains 0.54 s.

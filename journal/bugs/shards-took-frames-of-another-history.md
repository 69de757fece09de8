# Shards took frames of another history

**Found** by reading, as an open end of [forked histories](../forked-histories.md), and then shown in the simulator.

**How it showed.** Five nodes started twice from one backup, and the second history got the data frames of the first. Its followers stored their entries. Once its home died, it published two verdicts on an event that it had never had, in 14 of 16 seeds.
A first script had three nodes and left the home alive, and showed nothing.

**Cause.** A frame named only its cluster and two node ids, and histories that start from the same disks give out the same epochs.

**Fix.** From format 5 on, half of a frame's cluster id is mixed with the view's branch, and a node drops the frames of another branch. Frames are no longer than before.

**Cost.** Frames are lost between a node that has heard of a new branch, or of the finalizing, and one that has not. They are sent again as any lost frame is.

**What is left.** `4e200e32` knows only the plain id, so nothing changes until the upgrade is finalized. `TestShardsTakeNoFramesOfAnotherHistoryBeforeFinalizing` is expected to fail.

**Test.** `TestShardsTakeNoFramesOfAnotherHistory`.

**A prototype for format 4 (J2) worked, and was held back.** Frames named the branch as soon as every working or awaited node supported format 5. That is one condition in `FrameID`, and none of the 8 seeds then had a verdict of the other history.
Five real nodes with branched frames then went back to `4e200e32` one by one under load. All 1,413 verdicts were right, and the slowest took 243 and 294 ms in two runs, against 255 ms without the change.
It covers only the time between the last node's upgrade and the finalizing. A node that goes back can exchange no shard's frames with one whose view does not show that yet, and going back was not tried under faults.
The condition also walks the view for each frame, so it would have to be kept with the view.

# The last voters of a cluster said that their disks could go

**Found** by a tester of the operator's tools. Five holders and three nodes with `--no-shards` got SIGTERM one after another. The three logged `handed everything over`, and without their disks the cluster never had a leader again.

**Cause.** The votes had moved to them as the holders left. Only a holder could count as one of the last nodes, and a vote counted against a handover only while holders stayed.

**Fix** (`control/leave.go`). A node that still votes when too few holders remain is one of the last, and says that the cluster needs its disk.

**Not chosen.** Keeping votes from such nodes would not help: nobody knows at the first signal that all will stop, and two holders need a third voter. So their disks are needed after such a stop. Stopping them first avoids that.

**Test.** `TestAClusterStartsWithoutTheDisksThatWereHandedOver` had no leader without the fix.

# A reset does not mark monitors that are ahead of cluster time

**Found** by reading the code, during [the fix for leaping time](bug-returning-node-makes-time-leap.md), and then reproduced in the simulator. **This is still open, and no fix was tried.**

**How it shows.** Among twelve nodes, all voters are down for 90 s, and a shard with no voter among its keepers commits on. All nodes then stop, and go back to a backup that lacks a key's last acknowledged event.
The voters start 10 s before the others, and a restore is declared 10 s after those. The key is `live` with one of its two events, and has no mark.

**Cause.** The voters go on from the time on their disks, so the shard's monitors carry later times than the cluster's. A reset marks those that were last touched no later than itself (`protocol/shard/settle.go`), and takes these for newer.

**What to try.** Tell older monitors from newer ones by something other than time, such as the reset's epoch.

**Test.** `TestAResetMarksMonitorsThatAreAheadOfClusterTime` (verify/sim) is expected to fail. The same steps without the 90 s lose nothing silently.

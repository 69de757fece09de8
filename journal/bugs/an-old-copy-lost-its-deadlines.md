# Deadlines never fired in a shard that was copied just before an upgrade

**Found by** upgrading real nodes while the old release was copying shards: 19 of 20,000 deadlines never fired. With a fourth node that had joined 8 s before the stop, it was 252 of 1,000, from each of the three releases. With no new node all fired.

**Cause.** A replica that is newer than the last checkpoint has no saved fields to ask for an index, so the replay of its chunks makes one. The last chunk declared the tables whole before it stored its rows, and whole tables are taken to have each copied monitor in their index already.

**Fix.** The rows are stored first.

**Test.** `TestTheReplayOfAnOldCopyIndexesEveryMonitorOnce`. On real nodes all 1,000 fire, from each release.

# Trying a backup out ended the live cluster

**Found** by a tester of the operator's tools (operator-8). Copies on other machines dialled the addresses on their disks, took the live nodes' names, and declared the restore there.

**Cause.** A node from a backup joined any cluster with its id, and the newer process of a name wins.

**Fix.** Such a node reads a living cluster's view before it lets itself be admitted, and stops if its name is at another address there. A live node follows a restore only from its seeds or
from an address in its view, so copies that ran during a cut can't take it over later. The manual now says how to try a backup out.

**Cost.** With the live cluster's key and in its reach, the copies don't run.

**Test.** `TestTryingABackupOutLeavesTheLiveClusterAlone`, where a live node stopped with "a newer process" without the fix. The tester's script now shows no exit and no mark.

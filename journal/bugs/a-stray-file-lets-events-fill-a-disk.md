# Another program's file let events fill a disk

**Found** by a tester of the fixes to long keys and full disks, on real nodes.

**How it showed.** A file took a small disk's fill from 0.60 to 0.76. Events then went on to its last byte, and it stayed down after all had expired.

**Cause.** [The gauge](events-fill-an-overlooked-disk.md) weighed the file against the tables' way to the limit, and not against their growth. It also counted a file that had left the disk far from full.

**Fix.** It compares their growth with the capacity's fall since the disk was last not full (`cluster/room.go`).

**Cost.** Such a disk now stops its shards' events at 1.1. One that a file alone takes far past its capacity still waits for that file's room.

**Test.** `TestTablesOutgrowADiskThatAnotherProgramHasWrittenTo`.

# Events filled a disk to its last byte, or two

**Found** by a tester of the store, with uneven disks.
With one small disk of three, events went on until its own tables had filled it. It stayed full and down after every monitor had expired, since only a finished checkpoint deletes anything.
With two small disks of four, both hung, and in two runs of five 1,080 and 3,293 monitors got `state_lost`.

**Cause.** A full keeper whose two fellows had ample room was overlooked at any fill. That was meant for a disk that another program has filled, which gets room when that program gives it back.
And the rule looked at one shard at a time. The shards that the two small disks shared refused events, while their other shards filled both. So [the design](../full-disks.md) was wrong to say that two holders never hang together.

**Fix.** Events never take a disk's last room, unless another program has taken most of it, and the cluster can do without that disk. The view marks two kinds of full disk, whose shards all refuse events:

- It is *outgrown* if its tables have passed 1.1 of its capacity, and that is more their growth than the capacity's fall since the disk was last ample. It stays so, also through a restart, until it is under 0.97.
- It is *indispensable* if it keeps any shard with another full disk, or with a node that is down.

**Options,** weighed on paper.

| option | finding |
|---|---|
| Refuse events for every disk past its capacity | One machine's stray logs would stop a cluster of three until somebody came, while the loss of that machine would not. |
| Overlook only a disk that has no free byte | The trace log and the reserve give way, so a disk that another program has filled does have some. |
| Have the disk count as failed while it still has room | Two disks would publish alone though nothing has failed. Its tables would stop expiring, and it would come and go. |

**Cost.** A cluster with one disk that is too small for its share now refuses events, where it went on with two copies. Both marks are new fields of the view, so they begin with format 5.
A disk that another program has filled to the last byte still waits for that program's room, whatever expires.

**Tests.** `TestEventsLeaveEveryDiskTheRoomToDelete` draws uneven disks at random. There are also `TestNoEventGoesToTwoFullDisksThatShareAShard` and `TestADiskThatItsTablesHaveOutgrownStopsEventsAlsoAfterARestart`.

# A disk that its older copies filled never got room

**Found** by reading, with [an earlier bug](two-copies-fill-a-returning-disk.md), and then shown in the simulator. A node with a packed disk was away until it lost its seats. Back again, it set its tables aside, and was offered no copy.
Tables that are aside don't expire, so it stayed full, and kept their data, after every key had expired.

**Fix.** A packed disk is offered copies too. It takes one if it has an older copy of that shard, and gives it up if it grows larger than that. So the disk never grows by it, and shrinks once the shard has.
It begins none while older copies of over 1% of its capacity wait beside whole new ones.

To delete the older copy first would be simpler, but [that is what lost verdicts](../older-copies.md).

**Cost.** A copy that does not fit is tried again and again, for a fifth of the time.

**Left.** For as long as the newer copy is larger and does not fit, the older one stays, with the data of keys that have expired meanwhile. It is the third copy of the other keys' verdicts.

**Test.** `TestADiskThatAnOlderCopyFillsTakesANewOneThatIsNoLarger`.

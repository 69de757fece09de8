# A copy took twice the room of its original

**Found** by a tester of the store, for a replaced disk, and by one who followed up its leads, for an added node. Three equal disks were at a fill of 0.7, and the new one reached 1.07 to 1.38. Every event then got 503, for good.

**Cause.** Large merges compress with a dictionary, and copies were written with none. A merge or an erasure kept any file that no other run overlapped, so they never got one.

**Fix.** A merge whose dictionary pays keeps no file. The run of copies is merged by itself as soon as it is large enough for a dictionary, which is an eighth of its family. Where none pays, that merge keeps the large files.
What the dictionary will save counts as cleared, so it delays further copies and stops no events. A disk that is low on room takes one large copy at a time in each lane, since a copy counts only once it is whole.

We did not give each copy a dictionary of its own. With 1,024 shards that would keep 64 MiB of them in memory, and small shards would gain nothing.

A merge or a copy that found no room also slept for a second before it deleted its files, and so kept the disk full. It now sleeps afterwards.

**Cost.** A node that is sent compressible shards writes them once more, and again in the merges that follow. Repair onto a low disk is slower.

**Test.** In `TestACopyComesToTakeNoMoreRoomThanItsOriginal` the copy took 9.5 times the room of its original, also after an erasure.

# An upgrade kept expired keys in a forgotten file

The first three releases wrote each checkpoint's rows to `store/checkpoint.sst`, and then moved that among their tables. A file that a kill left was replaced by the next checkpoint.
Format 4 has no such file, so nothing touched it again, and the step to that format is a SIGKILL of all nodes.

We found it by searching the files of five upgraded clusters for keys that had expired. One had some. With the kill aimed at a checkpoint, `bb9736ec` and `fd5eef8` both left keys there, and a kill between checkpoints left none.

A store now deletes that file, and `filler.sst`, when it opens. An old binary needs neither, so it can still read a disk whose node could not join.

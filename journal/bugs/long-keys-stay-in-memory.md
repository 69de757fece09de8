# Long keys that begin alike stayed in memory

**Found** by a tester of the store. With 20,000 idle monitors whose keys had 6 KB and differed only at their ends, a node took about 1,000 MiB under `--memory 128MiB`.

**Cause.** An index has the shortest key that parts two blocks, which here is the whole key. Each such key filled a page, and the index of the pages always stays in memory.

**Fix.** In memory that index has only the first 256 bytes of a key, and has those once. Among pages whose keys begin alike, a lookup reads the pages themselves. That also serves files that are already written.
A new page takes eight keys or 64 KiB. A file's size now counts its pages too, since long keys that compress well could have passed the 32 bits of its offsets.

**Cost.** A lookup among such keys takes about ten reads in place of two, unless the pages fit the memory.

**Test.** `TestLongKeysThatBeginAlikeDoNotStayInMemory`.

# Another program's log on one disk stopped all events

**Found** by a tester of the operator's tools, on real nodes, before any release had it.

**How it showed.** A growing log took one disk of three to a fill of 1.2. Once the tables had grown a little more, every shard answered 503. A restart beside a large file did the same.

**Cause.** [The gauge](a-stray-file-lets-events-fill-a-disk.md) weighed the tables' growth against the file anew at each reading. It had forgotten most of a gradual file, and all of one from before a restart, so any growth soon outweighed it.

**Fix.** It decides once, as the disk passes the limit.

**Cost.** A disk that a file has taken past the limit can fill to its last byte, and is then the one failed machine of its shards. So can one that is already past it when its node starts, unless the view calls it outgrown.

**Test.** `TestTablesNeverOutgrowADiskThatAnotherProgramHasFilled`.

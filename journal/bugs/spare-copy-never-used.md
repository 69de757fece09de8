# State recovery could not read a spare's copy

**Found** by a tester of the core (core-2). With the backup down, 200 hops were done on the home and a spare. The home failed, and all 200 got `state_lost`.

**Cause.** A commit counted the spare's log as a copy, but recovery read only tables and entries that were not applied yet. The same held for the witness's log where two nodes are up, and the witness did not ask itself.

**Fix.** A donor also reads the applied entries that its log retains, through an index that it builds at the first question. The witness is one of its own donors.
A spare that goes down keeps its seat while the shard is short of copies, and none is shed then. It used to drop its log when it came back.

**Cost.** A donor reads its whole retained log once for a recovery. A shard may have six acceptors during a copy.

**Tests.** The simulator's ledger now calls the real `Find` after each whole state is applied. On the old code that failed in every case of `TestHopsWithoutTheBackupOutliveTheHome`, at the first event.
The script now loses 0 of 200. One of its reruns ended before any fault, because it met three holders during the first moves after the founding.

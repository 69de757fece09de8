# A reset left each shard on one disk

**Found** by a tester of the operator's tools (operator-2). One node failed just after a declared restore, and up to 23,972 of 60,000 verdicts were gone, with keys that had been acknowledged since.

**Cause.** Every reset made the home's log jump, so every other member dropped its tables, however good, and was copied to afresh. The shard took events meanwhile.

**Fix.** A restore is an ordinary election, and the view only records the reset for the marks. After `rove recover` the members whose logs are the home's keep their tables.
One that has applied entries which were given up starts over: the view's new `ResetEpoch` tells that from a divergence that nobody has accepted yet.
Until a second holder is verified the shard has `OneCopy`, and answers nobody. A comparison also waits for every member that is up, and not only for a second.

**Rejected on paper.** Keeping the jump for `rove recover` and only waiting for the copy: it still destroys the second holder's good tables first.

**Cost.** After `rove recover`, a shard with one surviving holder answers 503 for as long as its copy takes. Shards have two more fields in the view. A restore no longer copies anything.

**Tests.** `TestResetKeepsTheOtherCopies` lost 25 of 25 verdicts or hung without the fix, and in `TestShardWithOneCopyAnswersOnceItHasTwo` an event was acknowledged.
`TestMemberWithCommitsThatWereGivenUpStartsOver` guards what the jump used to do. The simulator's ledger no longer excuses a shard for ever once it has been reset.
The tester's script now loses 0 of 60,000 verdicts and 0 of 300 keys.

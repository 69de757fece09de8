# A commit that was long cut off brought a timeout that had run out

**Found** by a tester of deadlines. A host was cut off for 12 s while it committed triggers of large keys, and up to 19 of 20 were `missing_event` as they were acknowledged.

**Cause.** A commit that has had no answer for 3.5 s is folded again, but not that of a large or crowded key, since it may be only slow to travel.

**Fix.** Such a commit is folded again too if it has a deadline, unless it is itself large and its host still hears the others.

**Cost.** The host fetches the large state again after the stall.

**Test.** `TestACommitThatWasLongCutOffBringsNoTimeoutThatHasRunOut`.

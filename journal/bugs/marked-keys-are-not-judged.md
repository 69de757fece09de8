# After a restore, a long-running service's new keys were not judged

**Found by** a tester of the operator's tools.

**How it showed.** A Go client had had 40,000 keys when its cluster was backed up and restored. Of the 300 instances of 200 new keys, none was judged: each trigger got `missing_event`, and sure matches of a `never` rule got nothing.
The keys were marked, so nothing passed unseen, but the manual says that they are still judged. `rove explain` called the verdicts late.

**Cause.** Once a client had evicted any key, the first event of every key said that it resumes an earlier source. A monitor that may have lost events can't know such an event's past, and never lets it become ready.
That is right for a key that the client has had, where a verdict could be false.

**Fix.** Both libraries keep a Bloom filter of the keys that they have evicted, and only those resume (`client/retired.go`, `clients/node/src/retired.ts`). The filter never misses a key, so no order is lost.
`rove explain` now says why such a trigger can't be checked.

**Cost.** Up to 2 MiB in a client that has evicted a key. No format changed, and the libraries of earlier releases behave as before.

**Tests.** `TestANewKeyResumesNothing`, `clients/node/test/retired.test.ts` and `TestATriggerThatMayFollowLostEventsIsNotCalledLate`. `TestAKeyThatReturnsToItsStripeNeverRepeatsAnID` checks that every evicted key resumes.

**Rerun.** The tester's script had 300 of 300 instances judged.

**Still open.** The filter fills: after ten million keys it claims 58% of new ones (`TestANewKeyResumesNothingAfterMillionsOfOthers`). For a process that ran before the restore, no bounded memory can do much better, since the key may be one that only the lost data named.
A process that began after the restore could say so, and be judged however many keys it has had. That takes a new field in the stream, and was not tried.

# A client forgot its unnamed drops after 30 days

**Found by** a reading of the clients, and confirmed by a tester of the engine's fixes.

**How it showed.** A client dropped `paid` with no room for a notice, and evicted the key. 31 days later by its clock it emitted `released`, which was `violated`. After 29 days that was `missing_event`.
The key had its `dropped` mark in both cases. Both libraries did this against three real nodes, in programs that moved their client's clock.

**Cause.** Only the client knows that the key's next generation follows a dropped event. It stopped saying so 30 days after the entity's last such drop.

**Fix.** It never stops (`client/unnamed.go`, `clients/node/src/filter.ts`). That takes no more memory, since the filter was never freed.

**Wrong guess.** We first took the fault for a mismatch with a longer `--retain-idle`. But other clients can keep a monitor alive for any time, so no period is long enough.

**Cost.** Until the process restarts, a key that is in both its filter of drops and its filter of evicted keys gets `missing_event`, also once the cluster has forgotten the key.
After four million such drops, that is 2% of new keys (`TestANewKeyIsJudgedLongAfterMillionsOfDrops`). It used to end after 30 days, and we prefer it to a false violation.
A monitor could decide instead, by whether a filter has marked it. That takes new fields in the stream and in the state, and was not tried.
Better filters can't meet that test: one stranger in 1,000 takes 10 bits a key, which is 5 MB for four million, and the two filters have 4 MiB. More memory would only move the limit.

**Tests.** `TestAnUnnamedDropIsRememberedForGood` and its twin in `clients/node/test/sender.test.ts` failed without the fix.

**Rerun.** Both programs got `missing_event` after 31 days.

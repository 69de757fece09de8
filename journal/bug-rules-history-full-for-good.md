# The history of the rules filled for good

Found by a tester of the engine (engine-24), and recorded by the project (R30).

**How it showed.** After 19 generated files of under 1 MiB, with no monitor under any, a file of five lines got 413, also after a restart.

**Cause.** No version was ever removed.

**Fix.** A put that finds the history full first asks every home which versions its monitors have, ended ones too (`shard/usage.go`). The census that existed would not do, since it leaves out ended monitors, which still judge.
A home first commits a barrier. That proves that it leads, and keeps it and later leaders from taking a birth under an older version. If all shards answer, the control group frees the other versions,
but for those against which a kept one is packed. Numbers stay, and nothing is packed again, so whatever an earlier release stored reads as before.

If monitors really use all 8 MiB, a change that packs to 16 KiB is still taken, up to 48 MiB in all.
An old disk can bring back a monitor that had expired and whose version is freed. It gets `state_lost`, and goes on under the newest rules.

**Cost.** Such a put waits for a walk over all monitors, and gets 503 if that takes over 3 s or a shard is down, unless the change is small. A repeat uses the walk's result. `160ee38` can't read a view with a freed version.

**Tests.** `TestAFullHistoryOfRulesMakesRoom` got 413 without the fix. `TestAMonitorOfAFreedVersionIsMarkedAndGoesOn` got no verdicts without its part.
`TestOnlyVersionsWithoutMonitorsAreFreed`, `TestABirthThatIsOnItsWayGetsNoFreedVersion`, `TestNoVersionIsFreedWhileAShardIsSilent` and `TestFreeingLeavesEveryUsedVersionWhole` check that nothing in use is freed.
`TestFullHistoryOfRulesRefusesOnlyNewText` now offers 64 KiB of random text in place of five bytes, which are a small change.

**Rerun.** All 20 large files were taken, and the small one got 200, before and after the restart.

# An upgrade marked the wrong keys in a cluster that `fd5eef8` had recovered

**Found** by a tester of [the fix for monitors with later times](reset-misses-monitors-ahead-of-time.md), which brought both faults in. Neither was released.

**Healthy monitors were marked.** After an upgrade by way of `160ee38`, 233 of 300 live keys got `state_lost`. A monitor with no mark counted as older than the reset while new keys were marked, but `fd5eef8` let keys be born with none.
That rule now holds only for a reset by this release, which has an epoch (`shard/settle.go`).

**Lost keys were not.** After a direct upgrade no shard marked any new key, so a lost one would have been judged as whole. The view of format 1 has no retentions, and by a retention of 0 the reset had lapsed.
A reset now lapses only once the retentions are known (`cluster/history.go`).

**Cost.** Such a cluster marks new keys after the upgrade, as it does under `160ee38`. The upgrade steps now say so, and name `--stop-marking`.

**Tests.** `TestAResetByAnEarlierReleaseSparesTheKeysThatWereBornSince` and `TestAResetLapsesOnlyByARetentionThatIsKnown` fail without the fixes. On five real nodes, no live key is marked on either path, and the reset shards mark new ones.

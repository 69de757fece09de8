# The relay repeats acknowledged events past the retention

**Found by.** A tester of the connectors.

**How it showed.** With `--retain 5s`, the only relay was killed with 50 rows under way, and restarted after their monitors had expired. All 50 keys had been
judged, and each then got `*` `expired`.

**Cause.** The acknowledgement died with the relay, and the cluster no longer has the events to compare.

**Why no system avoids it.** Take two runs in which a key has ended and expired, and a row of it is left. In one the row was acknowledged, and the relay died before it could write that down.
In the other it died just before it sent the row. Whatever the relay writes first, the database is the same in both. The cluster differs only while it keeps the key's identities, and that time is
what the retention is. In the second run an event was never judged, so silence could pass a violation. The mark is the only answer that is safe in both. Keeping identities for longer only moves the horizon,
which `--retain` does already. So this is now a limit in [the promises](../../docs/concepts/promises.md#what-is-not-promised). No code changed, and the tester's script still shows the marks.

**Test.** `TestARowThatIsRepeatedAfterItsKeyExpired` (internal/tools/outbox) was expected to fail. It now has both runs, and wants the mark and no second verdict in each.

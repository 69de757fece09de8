# The relay repeats acknowledged events past the retention

**Found by.** A tester of the connectors.

**How it showed.** With `--retain 5s`, the only relay was killed with 50 rows under way, and restarted after their monitors had expired. All 50 keys had been
judged, and each then got `*` `expired`.

**Cause.** The acknowledgement died with the relay, and the cluster no longer has the events to compare.

**Fix.** It is open.

**Other ways.** The relay could note when it first sent a row, and give it up after half the retention. But neither it nor the cluster can then know whether the
event was ever taken, so giving up in silence could pass a violation, and a notice of a drop gives the same mark. It was not built, since the mark is the honest
answer.

**Test.** `TestARowThatIsRepeatedAfterItsKeyExpired` (internal/tools/outbox) shows it, and is expected to fail.

**Rerun.** The tester's script still fails.

# A summary passed for whole after its retention was raised

**Found by** a tester of the operator's tools.

**How it showed.** 100 violations expired under `retain: 5s`. Under `24h`, the last hour's summary counted none, with no `whole_since`.

**Cause.** That field came from the present retention alone.

**Fix.** Before a shard deletes verdicts, it records the minute after the newest one, for each entity. `whole_since` is never earlier than that.

**Weighed on paper.** The record of expiries that cursors use says when verdicts went, and not how old they were. In a busy cluster that is always now.

**Cost.** A shard has one small record for each entity, which changes about once a minute. What expired before format 5 is not in it.

**Test.** `TestASummaryTellsHowFarItsEntitysVerdictsHaveExpired`.

# A raised retention made a reused key's verdict a repeat

**Found by** the developer who [gave the forwarder's digests a time](forwarder-takes-a-reused-key-for-a-repeat.md).

**How it showed.** A key's two lives were three hours apart under a retention of one, with a 410 between them. The retention was then raised to a day, and the second violation was never delivered.

**Cause.** The forwarder compared the time between the two with the present retention.

**Fix.** It asks for the retentions at its start and once a minute, keeps them in `FILE.retentions`, and goes by the shortest since the first verdict. If two or more puts came while it was down, any retention may have held then.

**Cost.** One call and one small write a minute. More repeats are delivered after a restore, if the retention was shorter or unknown meanwhile.

**Tests.** `TestAReusedKeysVerdictIsNoRepeatThoughTheRetentionIsRaised` was expected to fail. `TestARetentionMayHaveBeenAnythingBetweenTwoPutsThatNobodyWatched` is new.

# Expiry overtook a slow reader

**Found by.** A tester of the connectors (connectors-10).

**How it showed.** A reader that took 500 verdicts a second for 26 s got about 55,000 of 200,000, and then 410.

**Cause.** The hold lasted 10 s after a page, and a feed that is paused for a slow reader asks for no page.

**Fix.** Every 3 s, and soon after a change of home, a feed tells the homes its places in the shards that it can't read now. That is a `Read` with no bytes to
scan, which gets no answer.

**Cost.** A paused feed sends one small message for each shard every 3 s.

**Test.** `TestExpiryWaitsForASlowReaderThatIsLittleBehindInEachShard` (internal/verify/sim) pauses its feed and kills a home. Without the fix, 0 of 80 verdicts
came.

**Rerun.** The script held: 200,000 of 200,000.

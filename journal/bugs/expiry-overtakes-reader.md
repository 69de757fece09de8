# Expiry overtook a reader that was a little behind in each of many shards

**Found by.** A tester of the connectors (connectors-9).

**How it showed.** With 1,024 shards, a reader that listed 100,000 verdicts at 6,000 a second got about 75,000, and then 410.

**Cause.** A home held expiry back only for a reader that was 500 entries behind in that one shard. The hold was for the whole shard, with one clock, so a stuck
reader also used it up for all others.

**Fix.** A home notes each reader's place while it is behind at all. The sweep passes over a monitor only if it has verdicts beyond such a place, and only until
its retention has run out a second time, or for an hour. A new home holds everything for 2 s, until the readers have found it.

**Other ways.** The first version let go of a follower when it sent the last page. `TestExpiryWaitsForAReaderThatIsCatchingUpAndThenLeavesNoIndex` then failed,
since that page may not be taken. A follower is now held until it asks from beyond the page.

**Cost.** A sweep that meets a hold leaves those monitors for the next one, which is at most an hour later.

**Test.** `TestExpiryWaitsForASlowReaderThatIsLittleBehindInEachShard` and `TestAStuckReaderHoldsOnlyItsUnreadVerdictsAndEachForALimitedTime`
(internal/verify/sim). Without the fix: "0 of 80 verdicts came, and then: the cursor would skip verdicts".

**Rerun.** The script held: 100,000 of 100,000.

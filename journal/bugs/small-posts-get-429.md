# Small posts got 429 beside large bodies

**Found by** a tester of the HTTP interface (intake-7). Beside six senders of 4 MiB bodies, about 4% of posts of one event got 429.

**Cause.** A body is charged for its events once it is parsed, with no limit. That took the total past the limit, and so also the quarter that is kept for light senders.

**Fix.** The budget counts what light claims hold, and they always have their quarter.

**Test.** `TestHeavyBodiesNeverTakeTheRoomOfLightOnes` had its first light claim refused without the fix. In the tester's script none of 349 posts is now refused.

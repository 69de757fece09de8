# A consumer that named a record with no event followed nothing

**Found by.** A later tester of the clients and connectors.

**How it showed.** Under `log` and `followed`, 20 of 20 paid orders were violated.

**Cause.** The answer for that record was empty and sure, though it follows the key's earlier records.

**Fix.** The answer doubts each key that an item finds in the record and gives no event, and all keys if there is no event at all.

That made a consumer inconclusive even if its key's earlier record was the match. So the answer now also names the key's latest event among the 1,024 offsets before.
The doubt stays, since only the partition's reader knows whether a break lies between the two. So a match decides, and an absence does not.

**Cost.** An answer maps all records of its fetch. If one of them lacks an event, it fetches and maps up to 1,024 more. A search with no bound would read a whole partition for each key's first record, while other questions time out. So an event that is further back is still not found.

**Test.** `TestANamedRecordWithNoEventFollowsItsKeysEarlierOnes`, whose last part is expected to fail.

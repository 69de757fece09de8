# A consumer that named a record with no event followed nothing

**Found by.** A later tester of the clients and connectors.

**How it showed.** Under `log` and `followed`, 20 of 20 paid orders were violated.

**Cause.** The answer for that record was empty and sure, though it follows the key's earlier records.

**Fix.** The answer doubts each key that an item finds in the record and gives no event, and all keys if there is no event at all.

**Other ways.** The true edge would need a search back through the partition.

**Cost.** Those verdicts are inconclusive until the record is mapped. A key that the record does not mention still follows nothing of it.

**Test.** `TestANamedRecordWithNoEventLeavesItsKeyInDoubt`.

# A consumer that named a record with no event followed nothing

**Found by.** A later tester of the clients and connectors.

**How it showed.** Under `log` and `followed`, 20 of 20 paid orders were violated.

**Cause.** The answer for that record was empty and sure, though it follows the key's earlier records.

**Fix.** The answer doubts each key that an item finds in the record and gives no event, and all keys if there is no event at all.

**A search that was built and undone.** The true edge needs a search back through the partition. So the answer also named the key's latest event among the 1,024 offsets before, and such a consumer passed.
But the search used today's mapping, even across a break. After a mapping had gained a type, it named events that were never sent. A tester of the connectors saw real violations become `missing_event` for 40 of 40 keys, which is worse than the doubt.
A sound search must know which records were sent, and under which mapping.

**Cost.** Those verdicts are inconclusive until the record is mapped. A key that the record does not mention still follows nothing of it.

**Test.** `TestANamedRecordWithNoEventLeavesItsKeyInDoubt`, whose last part is expected to fail. The search fails `TestAnAnswerNamesNoEventThatAnEarlierMappingLeftOut`.

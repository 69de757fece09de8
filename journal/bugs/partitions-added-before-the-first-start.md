# Partitions that were added before the first start were no break

**Found by.** A tester of the connectors.

**How it showed.** 20 of 20 orders that went on in a second partition were violated.

**Cause.** Brokers don't say when a partition was added.

**Fix.** Before a cluster first reads a topic under `log`, the connector reads its keys. One that is in two partitions counts as new partitions.
That first fix missed a topic whose old keys had yet to go on. So it now also counts if the default hash of Java's producer, librdkafka or Sarama explains every key's place by some earlier size, and none explains them by the present one.

**Other ways.** A check in the monitor comes too late if the later record is read first.

**Cost.** The first start reads the backlog twice, and sends nothing during the first pass.

## What no reader of one partition can see

Two cases stayed: a partitioner of one's own, and a producer that takes over 15 minutes to learn of new partitions. [Both were argued impossible](../what-connectors-cannot-tell.md), since only another partition shows that a step was not skipped.
But that is a missing edge to an event which the cluster will get, and such doubt now settles. The roll call waits until every partition has been read to its end.

**Fix.** For `doubt-for` after partitions were added, or after a first start that can't explain where the keys lie, a silent event with a doubt goes before each key's records in a partition, but after its start.
A key that lies in one partition gets its verdicts 5 s later. One that lies in two is `inconclusive`, or marked if its record comes later still. The 15 minutes are gone, so a key that starts within them is judged too.

**Cost.** During that time a race between such a record and a program's event is `unordered`, and a verdict that needs the doubt settled needs a running connector. Under `settle: never` it is `inconclusive`, where a key that began after the 15 minutes used to be judged. A topic with very few keys can match a default hash by chance.

**A bug on the way.** A reader remembered its gates by key, and not by partition, so a key's second partition got none.

**Tests.** `TestARecordThatMayLackItsPastIsUnsure`, `TestGrowthShowsBeforeAnyKeyIsInTwoPartitions`, `TestPartitionsThatWereAddedBeforeTheFirstStartGiveNoWrongVerdict` and `TestPartitionsThatAreAddedUnderAConnectorGiveNoWrongVerdict`.

# Partitions that were added before the first start were no break

**Found by.** A tester of the connectors.

**How it showed.** 20 of 20 orders that went on in a second partition were violated.

**Cause.** Brokers don't say when a partition was added.

**Fix.** Before a cluster first reads a topic under `log`, the connector reads its keys. One that is in two partitions counts as new partitions.
That first fix missed a topic whose old keys had yet to go on. So it now also counts if the default hash of Java's producer, librdkafka or Sarama explains every key's place by some earlier size, and none explains them by the present one.

**Other ways.** A check in the monitor comes too late if the later record is read first.

**Cost.** The first start reads the backlog twice, and sends nothing during the first pass. With any other partitioner, nothing shows the change until a key has reached a second partition. Such a partitioner can also pass for growth, if it has placed very few keys or uses only the first partitions.

**Test.** `TestARecordThatMayLackItsPastIsUnsure` and `TestGrowthShowsBeforeAnyKeyIsInTwoPartitions`.

# Partitions that were added before the first start were no break

**Found by.** A tester of the connectors.

**How it showed.** 20 of 20 orders that went on in a second partition were violated.

**Cause.** Brokers don't say when a partition was added.

**Fix.** Before a cluster first reads a topic under `log`, the connector reads its keys. One that is in two partitions counts as new partitions.

**Other ways.** A check in the monitor comes too late if the later record is read first.

**Cost.** The first start reads the backlog twice, and sends nothing during the first pass. If no key has reached a second partition by then, nothing shows the change.

**Test.** `TestARecordThatMayLackItsPastIsUnsure`.

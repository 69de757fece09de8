# A new cluster resumed at another cluster's offsets

**Found by.** A tester of the connectors.

**How it showed.** A mapping was tried on one cluster and then run on a new one. No earlier record was checked there, and 20 of 20 paid orders were violated.

**Cause.** Only the brokers knew the offset, and it named no cluster.

**Fix.** The cluster keeps each partition's [cursor](../cursors-in-the-cluster.md), and with none the reader starts at the beginning.

**Cost.** One change of the control group each second for each busy connector.

**Test.** `TestANewClusterReadsATopicFromItsStart`.

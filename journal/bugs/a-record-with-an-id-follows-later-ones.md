# A record with an `id` was put after later ones

**Found by.** A tester of the connectors.

**How it showed.** Under `order: log`, a mapping with `id` gained an item, and its records were read again after a kill or a rewind. 50 of 50 bad orders were `satisfied`, and 50 of 50 good ones `violated`.

**Cause.** An event with an id follows all of its key that arrived before. That is the log's order only while no reader fills in what an earlier one left out. Doubt did not help, since a match decides despite it.

**Fix.** Before `Patchy`, the events of an entity that has or had an id name no past. A silent event before each keeps that doubt from settling. Neither is in an event's digest, so one that the cluster already has is still a repeat.

**Cost.** The backlog at a change of the mapping loses its order, where it was only unsure. Naming each event's predecessor would keep that, but would change its digest.

**The same id in another partition.** An id's source has its partition's number, so a record that was written again to another partition counted twice.
One source for all partitions would order a key's records by their arrival from two readers, which invents edges. A witness with one identity for all partitions would double the events, and only mark the key.
So the monitor looks for the id under the topic's other partitions. If it is there, the new event becomes a silent one that follows it, so that later records and consumers still find what they name. One with other values is a conflict.
At first a twin was missed if a cut of a long key had retired every source of its partition, as once enough other sources had gone idle. A cut now spares one source for each of a key's latest 1,000 partitions, with no port.

**Tests.** `TestARecordWithAnIDNeverFollowsALaterOne`, `TestARecordThatIsWrittenAgainToAnotherPartitionCountsOnce` and `TestARecordCountsOnceThoughItsFirstPartitionIsLongPast`.

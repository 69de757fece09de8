# Breaks that a connector missed

Each of these showed with a real connector and cluster, against the imitation of a broker.

**A topic that was made anew while no connector ran** gave its live keys false violations. The topic's id was kept only beside the group's offsets, which brokers delete with the topic.
If an old offset had stayed, the new topic's first records were skipped. The id is now in the connector's [announcement](../edges-from-connectors.md), and an offset of another id is set aside.

**After partitions were added, even a new key could be falsely violated.** A key that was seen to start after the break counted as whole. But producers learn of partitions minutes apart, so its records could still go to two.
Only a start that is stamped 15 minutes later now counts.

**An offset past the end of the log** made franz-go go on from the end, so the records that were written after a truncation were skipped in silence. It now reads from the start. All that it reads again is unsure, since a key's start may have outlived its next record.

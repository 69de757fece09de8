# Cursors in the cluster

Testers found nine ordinary changes to a topic, a group or a mapping that skipped records or gave false violations. All had one root: what rove had read was noted only beside Kafka's offsets, which those changes erase, rewind or hand to another cluster.

## The invariant

A record is read without doubt only if this cluster has been sent every earlier one of its partition under this mapping, or the keys that may lack one have ended.

A cursor has the acknowledged offset, the topic's shape, a digest of the mapping, the breaks, and six landmarks: fingerprints of records, ever fewer with their age. Two logs that share a record are alike up to it.
So after each poll the reader fetches its furthest landmark again. If that has changed, the source starts over, and goes back to the last one that stands. `TestOnlyARecordWhosePastTheClusterHasIsSure` checks this in 3,000 random histories.

## Where cursors live

| option | why it lost |
|---|---|
| Beside Kafka's offsets, with the cluster's id | A broker that goes back takes them along, and a reset of the group erases them. |
| In the announcements | Each change makes a version of the rules. |
| In the view's settings | A change carries those whole. |
| In a built-in entity, like notes | It scales best, but an idle cursor must not expire, and it needs a way to read and to compare before a write. |
| **In a list of the view, of which a change carries only what differs** | It is restored with the cluster, and never expires. |

These were weighed on paper. A write names the version that it follows, so a reader that was replaced, or whose cluster was restored, finds out and starts over. Each new connection to a node is checked in the same way before an event is sent.

The first version read the node's published view after a write. That lags the control group's by an iteration, so readers took their own writes for another's.

## Upgrades

[Mappings and offsets](mappings-and-offsets.md) supersedes this section.

The group's offsets keep a copy, which release `4e200e32` can read. It is believed only for a connector that the cluster knew before it stored cursors, and only until the first one is stored. Before format 5 the copy is all there is.

## Costs

- Each busy connector changes the view once a second, and every node saves that. This was not measured on a large cluster.
- A partition can't be assigned without the control group. One that is assigned is read on without it.
- Each poll costs one more small fetch for each partition that brought records.

## Open

- Cursors are stored after their records are sent. If a connector is killed within that second, and the broker loses just those records, there is no break. Storing first would put the control group on the path of every event.
- Records that a broker loses before any connector has read them leave no sign.
- A producer that takes over 15 minutes to learn of new partitions can split a key that seems whole. One partition shows nothing of that in time.

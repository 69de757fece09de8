# Zones bind commits

Two disks of one zone could [commit alone](bugs/one-zone-committed-alone.md). These options were weighed by reading, and only the last was built.

| option | why it lost or won |
|---|---|
| The placement marks acceptors as away until too few are left for a quorum. | It takes a new view and epoch for each change, and can't help a shard whose three keepers share a zone, as just after the nodes got their flags. |
| Past epochs record their zones, and elections use them. | An election could then go on without a lone zone, which can't have committed. But that changes stored data and the proof, for a case in which the control group is lost as well. |
| The leader counts a quorum only if it spans two zones. | Chosen. It only narrows the quorums, so elections and disks stay as they are, and the zones may change within a ballot. It costs one bitwise operation for each answer. |

A zone whose nodes are all leaving does not make up the three, [unless their handover can't be finished](bugs/a-stopped-zone-let-another-commit-alone.md).

The way out is `Settings.LoneZone`, which `rove recover` sets. To mark the missing nodes as removed would make them drain and exit when a cut heals. `Node.Presumed` would have done without a new field, but a node that finds itself presumed gives up its pledge to a founding.

The group of voters [no longer passes through four](bugs/four-voters-hung-on-a-zone.md).

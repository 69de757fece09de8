# Where the old formats live

We had meant to migrate the data of formats 1 to 3 once, in one package. That was not reached. A search for the releases' names and numbers found this instead.

| what | files of its own | also in |
|---|---|---|
| Pebble's tables | `storage/cold/released.go` | `cold`'s versions, `store/directory.go`, and the wait in `server/node/format.go` |
| the control group's state | `control/format1.go`, and `inherited.go` in `control`, `core` and `model/cluster` | `control`'s disk, gaps, lineage and state, and `model/cluster/history.go` |
| shards' logs and indexes | `replica/format1.go` | nine more files of `replica`, nine of `shard`, and `replication`'s `Import` |
| monitors' states | `monitor/folders.go`, `rules/rounded.go`, `event/digest.go` | `untrackedFormat` in six files of `monitor`, and `host`'s fold and delegation |
| stored rules, verdicts and cursors | | `rules/file.go`, `verdict/finding.go`, and `query`'s cursor and provenance |
| released clients' filters, tokens and outboxes | `dropfilter/whole.go` | `clientproto`, `ingest`, `causal`, `tools/outbox` and the libraries |

Three kinds can't be migrated at all. Cursors, tokens and filters come from outside at any time. A rounded number or a short digest can't be made whole again. And many of the other places only say what a missing field means.

The readers of old disks could move, but they fill their packages' private fields. We judged from reading that exporting those would cost more than it saves, and did not try it.

We gathered the view's few such functions in one file, and deleted the probe with which a local cluster asked its binary whether it knew `--zone`. That was the only code that we found to serve an old node's program and not its data.
So the benchmark's scenario `zone` no longer starts with `fd5eef8`.

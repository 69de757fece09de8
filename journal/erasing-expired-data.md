# Deleted entries are erased from the files in the background

**Problem.** An outside check found a compared attribute in three idle nodes' WALs 25 retention periods after its key had ended. Reading the code showed more places:

| where | why it stayed | now |
|---|---|---|
| the WAL | Segments are reused and not cleared, and an idle node fills one in half an hour. | Unneeded files are removed. The blocks before the checkpoint and ahead of the head are zeroed, 64 KiB at a time. |
| hot files | A shorter file leaves the end of the longer one. | The erasing checkpoint writes a new file, and removes the other. |
| Pebble | A delete meets its value only in a merge, and an idle node seldom merges. | All tables but the tombstones are merged, 128 at a time. |
| the backup and the witness | A member learned of a commit with the next entry, so the last expiry of an idle shard was never applied. | A leader reminds idle members. |
| the index's notes | Old pages keep the keys of ended monitors. | An entry that follows a sweep's expiries clears them. |

**Chosen.** One erasure every half of `--retain`, only if something was deleted, and with a rest of ten times its own length. It rewrites what the node stores, which is about one retention's
worth of data, so it writes each ended monitor about twice more. Zeroing each segment when it is released would have doubled the WAL's writes under load. Neither cost was measured on a loaded cluster.
The time of the last erasure is that of an empty file, so that restarts neither cause one nor put it off.

**What failed.** Pebble's manifest names the first and last key of each file, so I had it rewritten often. The full-disk test then crashed: Pebble panics if the directory's sync fails at that point.
The store now treats that sync's failure as a failed disk. The work also showed that segments which were replayed at a start were not reused until the next start.

# How the journal reaches the disk

**Problem.** Every commit waits for three syncs, so the slowest of three sets the time to a verdict, and each
costs as much CPU as a dozen events are allowed.

**Options.** One writer, 1,500 syncs in a row, two rounds, ext4 on a shared virtual machine with a write-back
disk cache. Ranges span the rounds.

| 1,000 bytes a sync | p50, µs | p99, µs | CPU, µs |
|---|---|---|---|
| append, `fdatasync` | 212–228 | 445 | 157–195 |
| `fallocate`, `fdatasync` | 149–154 | 410–418 | 117–129 |
| prewritten, `fdatasync` | 151–152 | 276–280 | 99–103 |
| prewritten, `O_DSYNC` | 148–157 | 255–280 | 101–111 |
| **prewritten, `O_DIRECT`, `fdatasync`** | 102–131 | 176–237 | 60–80 |
| prewritten, `O_DIRECT` and `O_DSYNC` | 102–130 | 175–246 | 69–108 |
| the same in 512-byte blocks | 129–140 | 250–260 | 90–101 |

At 16,000 bytes, append and `fallocate` took about 300 µs, and all prewritten forms 109–144 µs. So prewriting is
the large gain and `O_DIRECT` a small one. One system call in place of two gained nothing. `O_DIRECT` with
`fdatasync` also has the simplest fallback: where the flag is refused, the same code runs without it.

**Each sync starts a new 4 KiB block.** Rewriting a part-filled block would save space, but a torn rewrite could
destroy records that were acknowledged (weighed on paper). The price is that small syncs fill the journal quickly, so a
checkpoint had to be cheap: see [hot and cold entries](hot-and-cold-entries.md).

**Telling a torn tail from damage.** A frame is synced before the next is written, so a good frame after a bad
one proves damage. A segment is used only once its successor exists, so a last segment that is not empty proves a lost
file. A clean close adds an empty frame. What stays undetectable is damage to the very last frame before a crash.

**Checks.** The test clones a simulated disk before every write and sync, keeping none, half or all of the
unsynced data, and recovers each clone against a model. 46,223 such crashes passed in one long run.

- It found one real bug. Pebble creates a manifest and then a file that points to it, with no directory sync
  between them. A crash that kept only the pointer left a store that would not open. We now sync in between.
- Planted bugs: no journal sync, no sync of the hot file and no directory sync were each caught in under a second.
  Keeping a half-written record was not caught by the random test, and got a test of its own.
- The test itself hung now and then: `Link` in Pebble's memory file system takes a read lock twice, and
  deadlocks with a clone.

# A sweep reads only what is due

It supersedes "Expiry in the index" under "Not built" in [index-by-due-time](index-by-due-time.md).

## The problem

We listed every scan of a table in the protocol. Three ran on ordinary days, and each grew with all rows.

| walk | when | at 500 million sleepers and a month of parcels, computed |
|---|---|---|
| the sweep, of all monitors | each hour | 1.2 billion rows, for 28 million that are due |
| the pruning, of all tombstones | eight times in a retention, **and at once at each new home** | 20 million rows for each shard that moves |
| a drop filter's, of an entity's monitors | when it gets keys, and at each new home for a month | 1.1 million rows for each shard |

All three read on the lane, so a block that the kernel lacked held other keys up. So did each verdict of an expiring monitor.

## Options for the sweep

| option | finding |
|---|---|
| Count monitors by hour, and skip sweeps with little to do | On paper: one due monitor still costs a whole scan. |
| Use the verdicts' table, which is in the order of time | On paper: a monitor may have no verdict, or events after its last. |
| Keep the earliest time of each block in the files | On paper: it needs no row, but replaced rows in older runs are hit again and again, and the store would have to read headers. |
| **A row for each monitor, by entity and period of its last event** | Chosen. |

A row does not say when it is due, since retention can change. The period is 4 minutes for an ended monitor and 4 hours for an idle one, so a busy key's events seldom move its row.
The sweep fetches rows, monitors and verdicts in the background. Once it has read a fortieth of a shard too early, as under a retention of seconds, it scans as before.

A withdrawn rule used to be found by any sweep. It now causes one scan for each change of the rules.

## The other two

- A long pruning logs how far it has come, and a new home goes on from there.
- A filter holds hashes, so it can't list its keys, and each name must be tried once. The names now come from the index, in the background.
  The log says when no mark is owed, and a home withdraws that before any entry that may owe one. So a new home seldom walks at all.

## Costs and mistakes

A finished monitor has a row on three machines, which is written once and deleted once. Its expiry takes a read by key, where a scan had it for nothing.

The first draft kept those rows behind the unfinished ones, in one table. A walk over the unfinished then read one row too many, which `TestNewHomeReadsOnlyUnfinishedMonitors` counts, so they got a table of their own.
It also swept an entity's idle monitors less often than its ended ones, and the simulator found a key that outlived the promised time.

A profile at full speed had 3.5% of the CPU in the search through each shard's 2 KiB of young rows. That now goes through four bytes for each row. Its gain was not measured alone.

`ageing_test.go` in the simulator requires the same reads among 2,000 and 8,000 monitors, for a sweep and for a new home. A planted bug shows that each of those tests can fail.

## What still grows with all rows

- [An erasure](cold-keys-on-a-real-disk.md#erasing) rewrites all monitors and verdicts.
- A start verifies all files in the background.
- Lost states, a reset or a time that went back cause one review of the unfinished monitors.
- Each change of the tables rewrites their list of files. A file has at most 262,144 monitors or tombstones, so 2 billion tombstones on one node would make 8,000.

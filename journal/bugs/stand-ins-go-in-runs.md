# Stand-ins go in runs

**Problem.** A relay sends silent events in place of a forgotten key's earlier ones. It sent them in one batch with the key's next row, and so gave up past 10,000. Such a key's later events were `missing_event` for good.

**Options.** The first three were weighed on paper.

- One event that stands for a range would cost the same at any length. But a monitor has an entry for each number of a source, so its history and its stored form would change.
- A new source after each pause would cut the order of a key that the cluster still has, and the database does not know the cluster's retention.
- No limit at all would need memory in step with the key's whole life, and the key's later rows would time out behind their stand-ins.
- **Chosen: runs of 10,000.** The key counts as stalled meanwhile, which already holds its later rows back, and its entry there keeps the place. The row goes with the last run. A relay that starts afresh repeats the runs, which changes nothing.

**Result.** Five keys with 95,000 forgotten events were judged in a test of 4 s. The time still grows with the key's past, and only keys of up to 35,000 events were tried.

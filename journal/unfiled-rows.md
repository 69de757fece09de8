# Unfiled rows

## The problem

An event that wakes a sleeping monitor writes about twelve rows on the three keepers: the monitor, its verdict, and two rows of the index. Only the home's monitor is ever read from the cache.
Each of the others still had its entry looked for, added, ranked, sorted and evicted. Among three million monitors, the store's cache took 4.5 of an event's 36 µs, by `perf`.

## The options

| option | finding |
|---|---|
| Verdicts in pages of many commits. | On paper. It helps one table of four, changes the stored form, and expiry would rewrite pages. |
| Entries that are only left out of the hash index. | On paper. It saves about a third of the cache's cost. |
| Followers that apply nothing until a checkpoint. | On paper. It saves about 2.5 µs with few live keys and 4.5 with many. But a backup would hold 120 MB of log, and a takeover would first apply up to a second of it. |
| A table that nobody reads appends its writes to blocks, and the checkpoint sorts them. | Chosen (`store/unfiled.go`). It changes no file and no interface, and the store finds those tables by itself. |

A backup's monitors go that way too, while all their entries are [whole states](a-flat-profile.md#what-was-changed).

## What it gained

The old and the new build ran at once on one core, with three nodes each, and five such pairs on five cores. Two runs of one build differ by up to 5% in a pair, and by about 1.5% in the mean.

| load | the new build's CPU for an event, in each pair | mean |
|---|---|---|
| `bench/soak --live 400000 fill` | 0.95, 0.94, 0.95, 0.95, 0.95 | 0.95 |
| the same, `full` | 0.93, 1.01, 0.95, 0.94, 0.97 | 0.96 |
| `stream-full` with 8,000 live parcels | 0.96, 1.01, 1.01, 0.99, 1.03 | 1.00 |

We had expected 7% among sleeping monitors. Sorting takes 1 µs as before, and the first write to each block still misses the processor's cache.

## What was wrong

- **At first every unread table went unfiled.** With few live keys a witness writes each key ten times between checkpoints. Sorting all ten cost what the verdicts saved, which is the third row above, and its rows reached the tables at every checkpoint.
  A table now stays filed if one write in nine replaces a row of the same interval.
- **Two harmless guesses became harmful.** A checkpoint may keep an entry that it wrongly takes for changed, and a background read may add an entry at any time. Either would outlive a newer unfiled write.
  A build that leaves every write unfiled showed a stale row in two of 60 seeds of the simulator, with `-files`. With both closed, it passed 100.

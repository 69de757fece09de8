# How a monitor's state is encoded

**Problem.** In a cluster nearly every event loads a state, folds once and sends the state on. The budget was 0.7 µs
and about 150 bytes for a parcel of 12 events from 10 sources. The same format must hold 10,000 events from 1,000
sources in any order, and a late event may name any old `seq`, so facts can't be pruned to each source's latest.

## Representing order

All weighed on paper; only the last was built.

| option | why not |
|---|---|
| a vector clock for each event | 10,000 x 1,000 entries is 20 to 40 MB to store or rebuild |
| edges only, with a graph walk for each question | every trigger walks the whole past |
| **a bit set of facts for each step** | chosen: one word at parcel size, about 6 MB of memory at 10,000 facts |

A *fact* is a ready event that a rule can still use. All that matters about any other event is which facts precede it,
so an event that brings no new fact into its source's past is only a counter. Scans cost nothing even when they go back
and forth between depots. The log stores the edges that give each set, or the set where that is shorter.

The price is a quadratic term, n²/64, and a ceiling: a full table of sets may take 32 MiB, which is about 23,000 facts.
Loading used to rebuild every set. They are now [worked out on demand](matching.md#ten-times-the-events), from the same
log.

## A log, not a snapshot

A snapshot changes bytes near its start with every event, so each commit would ship all of it. The state is a log of
records. Folding appends a record and then decodes it with the code that `Load` uses, so a loaded monitor cannot drift
from a resident one. An unready event gets a second record when it becomes ready. That leaves garbage, but `Load` never
has to repeat a cascade or a match. The log is rewritten when half of it is garbage.

## Runs of events that rules do name

Keeping one entry for a run and splitting it when a late event names its middle would put new facts between old ones,
and the sets depend on facts being numbered in order. Two simpler things were built:

- If a later copy can never match where an earlier one doesn't, only the first few of a run are facts.
- Otherwise (`scan -> not x`, `scan || x`) all are facts in memory, and compaction writes the run as one record. Such a
  run still counts toward the ceiling.

Runs of `expect` triggers, and unready events, cost a record each until they are settled, because each has a deadline.

## Large compared values

The contract promises 10,000 events of 64 KiB. If `where` compares all of each, that is 640 MiB, and a state must fit a
frame of 64 MiB. States stop at 22 MiB, so 10,000 events with a compared text of 64,000 bytes gave only `limit`.

| option | why not |
|---|---|
| a higher ceiling | on paper: under three times as much, where thirty is needed |
| values stored apart from the state, and fetched | on paper: they too need two copies, so a second kind of replicated data |
| **keep only what the rules can tell apart** | chosen |

If `where` only tests a value for equality, or looks at it through [views](matching.md#bounding-work), the state keeps
a SHA-256 of its canonical form, its hash for the index, and each view's result. That file now gets its 5,000 verdicts
from `rove check` in 1.4 s and 74 MB. Abridging starts when a state reaches 1 MiB, so ordinary states keep their bytes.
It raises a flag that earlier versions refuse to load, because they would take an abridged value for a missing one.

**Still a miss.** `x.text < y.text` or `y.id in x.ids` needs the whole value, and sources' names are needed for verdicts.
More than 22 MiB of those gives `limit` below 10,000 events.

## Past the limits

Refusing an event outright would let its successors be judged on a past with a hole. An event with no room becomes a
*blind* step, at most one for each source, and every trigger after it gets `limit`. Only when there is no room for a
source or an unready event is an event forgotten, and then resuming events stop becoming ready, as after lost state.

## Figures

`go test ./internal/monitor -bench .` on a shared AMD EPYC virtual machine with a load average of 12 to 20. Runs
differed by up to two times. The dense rows come from a one-off run. All are from before sets were made on demand.

| case | result |
|---|---|
| load, fold, verdicts, summary and state, mean over a parcel's 12 events, 7 rules, small attributes | 420 to 560 ns, no allocation |
| that parcel's state, with source names of 5 to 9 bytes | 157 bytes, of which 48 are digests |
| 10,000 scans at one depot | 2.7 KB, nearly all digests |
| 10,000 events from 1,000 sources, nearly all facts or triggers | 53 to 168 KB; one of about 100 KB loads in 1.6 to 3.2 ms |
| 10 rounds of 1,000 sources, each event after the whole round before (9 million edges) | 0.9 s, 6.3 MB |
| the same in reverse order | 1.4 s, 18.2 MB at the peak |

The first version allocated a few bytes an event, which the benchmark rounded to 0 allocations: a pointer passed
between two mutually recursive functions escaped. A test now counts allocations for a whole parcel.
